# A watcher that is slow over notices goes stale and fresh for good after one pause

Status: fixed

**Ended by** [the standby thread](../standby-thread.md). What follows is from before it.

**Found by:** a tester of [the fix for frames](watcher-judges-before-it-reads.md), on real processes.

**How it showed.** With 2,000 topics and 0.2 ms of the application's work for each notice, one pause of half a second left it flapping, with changes a second late. Every notice was true, and nothing was lost. A plain subscriber did the same until its notices had a batch to themselves.

**Cause.** A watcher does not read while updates wait. Working through a `Fresh` for each topic took longer than `behind_after`, which made them all stale again.

**Fix.** A `Fresh` that still waits at the next look at freshness is taken back, and is told after the next read if it is still true. `Stale` never waits.

**Test.** `a_watcher_that_is_slow_over_notices_settles_after_a_pause`. Real, in C, one run of 25 s: 6,001 notices, where there had been 92,579.

**Cost.** Such an application learns of the last `Fresh` somewhat later.

**Attacked by someone else:** real Rust and C watchers of up to 2,000 topics, with pauses and changes of watch. `Stale` and `Fresh` alternated, no change was skipped, and with frames of up to 50 ms they settled on idle cores. **With frames of 100 ms and 0.2 ms for each notice, it still flaps for good,** even with no pause, and changes are up to 7 s late. With no work for notices it settles.

**Left.** One that also draws frames of 100 ms still flaps, with changes up to 7 s late. Its batch may last as long as its frame, and a change that is left over costs a further frame with no read. Nothing is lost, and the notices are true. Reading while changes wait was not tried: reviews need the queue to be empty. `one_that_is_slow_over_notices_and_draws_long_frames_settles_too` is expected to fail.

**Attacked by someone else, after the thread:** the last test passes with the same body. Real Python watchers that were away for 9 s, or ten times too slow, with a window of 2 s, ended with the right map, and had no old change without `Stale` (one run each).
