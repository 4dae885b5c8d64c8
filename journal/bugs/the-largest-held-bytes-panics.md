# The largest `held_bytes` panics a desk

Status: fixed

**Found by:** an outside test of the settings, on real processes

**How it showed.** With `held_bytes` set to 2^64 - 1, a desk panicked when it met a publisher.

**Cause.** The hold adds a loan to its limit, and the reorder buffer adds to the room that is free. Both sums overflowed.

**Fix.** The hold caps its limit at `isize::MAX`, which no process can reach. A saturating sum in the place that panicked first would have left the second.

**Cost.** None.

**Test.** `a_desk_with_the_largest_held_bytes_gets_its_messages`.
