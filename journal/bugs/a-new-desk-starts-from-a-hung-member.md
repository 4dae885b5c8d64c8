# A new desk starts from a hung, closed or replaying member

Status: fixed

**Found by:** an outside test of members and keyed state.

**How it showed.** `get` printed an old value and exited with 0 in 42 calls of 80 after a clean restart, in 40 of 131 beside a hung member, and in 19 of 68 beside one that read its backlog. 21 of 36 new subscribers got nothing for a window (real).

**Cause.** The first answer from a member that claimed to be level settled the start, and no other member was asked.

**Fix.** Every member is asked. The start waits for those that have read further, and a watch waits until all can have been heard. [The design](../who-may-vouch-for-a-feed.md) has the options.

**Test.** `a_new_watch_never_shows_*` and `a_new_subscriber_starts_at_the_present_beside_a_hung_member`, and the worlds with long leases.

**Cost.** A new desk fetches a feed's first snapshots about 70 ms later.
