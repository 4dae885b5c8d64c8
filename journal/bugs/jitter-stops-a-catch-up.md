# On a path that jitters, a desk never catches up

Status: fixed

**How it shows.** In the audit, on a busy machine, desks that came back from a cut stayed at the window's edge and lost messages, on links with any amount of room.
Simulated: two desks, 3,000 messages a second, 3% loss, and a path that is 15 ms longer for 40 ms in every 110. After a cut of 7 s one desk loses 13,000 to 17,000 messages, with notices, in 3 draws of 3.
With no loss it does in 1 of 3. With no jitter it is current in under a second.

**Cause.** Each rise of the delay passed for a queue and cut the lease, which had no time to grow again before the next.

**Fix.** Delay that comes at once and goes again, three times in two seconds, is not a queue that leases have filled. That much is tolerated, until it fades or there is heavy loss.

**Test.** `a_desk_on_a_path_that_jitters_catches_up`.

**Attacked by someone else:** Real processes behind a delay line, at 3% loss, in two runs: 15 ms more for 40 in every 110, and 30 ms more for 100 in every 300, with reordering. After a cut of 7 s the desk was current within 2 s, and lost nothing.
