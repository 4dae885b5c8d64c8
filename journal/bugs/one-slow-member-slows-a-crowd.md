# One slow desk slowed a crowd that was catching up

Status: fixed

**How it showed.** Four members of a shadow could take eight times the feed, and one four times. The shadow went at four. Live data was not slowed.

**Cause.** A shadow waited for any member that had half the median's lease, even if it was the only one.

**Fix.** A member that is slower than all the others by more than one cut of a lease is not waited for, and is served alone if it stays so. Less than that is how leases swing anyway.

**Test.** `one_slow_member_does_not_slow_its_shadow`, in `publisher/catch_up/members.rs`.

**Cost.** That desk gets a copy of its own, over a link that it may share.

**Attacked by someone else:** Real processes, one run. After a cut of 6 s, four desks with seven times the room were current in 2 s, and the fifth, with twice the room, in 8 s. Nothing was lost.
