# A busy watcher with a backlog ignores new publishers, and stays `Synced`

Status: fixed

**Found by:** a tester of the clients, on real processes.

**How it showed.** After a cut of 3 s, a watcher that was 80 to 90% busy took 17 to over 55 s to find a new publisher, and never had the state of a short job. So did one that drew frames, after a pause of 3 s.

**Cause.** Watches are reviewed only while no event waits. Two earlier fixes read on before the queue was empty: [that for busy desks](busy-desks-catch-up-slowly.md), and [that for plain messages](plain-messages-starve-a-watcher.md).

**Fix.** The first no longer applies to watchers. The second stops at an empty queue once a review is 250 ms overdue.

**Test.** `a_watcher_that_works_through_what_was_held_still_finds_a_new_feed` and `a_watcher_that_draws_frames_and_has_a_backlog_still_finds_a_new_feed`, in `lineside/tests/held_up.rs`.

**Cost.** A busy watcher's socket can again overflow while it works through what was held, so it takes longer over a gap. One with a backlog gets up to four short batches a second.

**Attacked by someone else:** On real processes, in one run of each case that showed it, all 24 watchers had both new publishers' keys within 8 s. Sixteen more, 20 to 90% busy with 2,000 changes a second, with and without frames and plain messages, lost nothing in a cut of 3 s. They caught up at most 2.2 s later than before the fix (one run each), but for the two that were 90% busy, which were about 2 s behind at the end either way.
