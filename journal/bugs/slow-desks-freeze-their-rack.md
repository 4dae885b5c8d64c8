# Slow desks freeze the healthy desks of their rack

Status: mostly fixed

**Found by:** an outside test of recovery under overload, on real processes.

**How it showed.** Six healthy desks shared an uplink of 1.5 times the feeds with twelve slow ones, and froze for 3 to 10 s.

**Cause.** The slow desks began to fetch at a whole feed, took each other's queue for foreign traffic, and overflowed the link. The healthy desks' holes then waited behind the slow desks' older ones, which passed for small backlogs.

**Fix.** No floor applies to a desk that has left lanes, and the fresh holes of small backlogs go first (`publisher/catch_up/sweep.rs`). [The journal](../one-owner-for-the-catch-up-rate.md) has each change's gain.

**Test.** `slow_desks_do_not_freeze_the_healthy_desks_of_their_rack`.

**Cost.** The slow desks lose as much as before, or more. Their NAKs can still overflow the link once as they recover.
