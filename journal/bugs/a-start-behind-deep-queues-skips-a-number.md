# A desk that starts behind deep queues can skip a number with no notice

**Status:** open, and not traced.

With a window of 1 s, desks start while both their ports and their publishers' are far too narrow. About a window later, a desk passes over a message of a stream with no notice, which the lab calls `SilentGap`.
It was found in one of 3,000 small seeds with state, and needs no state. In the shrunk world it happens in 19 of 30 draws, and in 11 with the recovery of f6e956b. All are simulated.

The time suggests that a stream's start is still being located when its first messages expire. That is a guess.

**Test.** `a_desk_that_starts_behind_deep_queues_skips_nothing_without_a_notice`, which is expected to fail.
