# A desk in a crowd whose hold is full never catches up

Status: fixed

**How it showed.** Simulated: a feed of 8 MB/s, 5% loss, and a hold of four round trips. Healthy desks lost up to 2,374 messages in every draw.

**Cause.** A fetch's credit came from the part of the hold that was free. What the crowd's other members asked for filled the hold, so the credit fell to a quarter of the feed.
But a full hold does take a record that is nearer its turn, and drops the farthest for it.

**Fix.** The credit comes from the feed's share of the whole hold.

**Test.** `a_member_of_a_crowd_whose_hold_is_full_still_gains`.

**Attacked by someone else:** 19 fresh draws, half with other rates, audiences or buffers, lost nothing (simulated).
