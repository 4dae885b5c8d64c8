# A watcher that is slow over notices goes stale and fresh for good after one pause

Status: open

**Found by:** a tester of [the fix for frames](watcher-judges-before-it-reads.md), on real processes.

**How it shows.** With 2,000 topics and 0.2 ms of the application's work for each notice, one pause of half a second left it flapping, with changes a second late. Every notice was true, and nothing was lost. A plain subscriber did the same until its notices had a batch to themselves.

**Cause.** Working through a `Fresh` for each topic takes longer than `behind_after`, which makes them all stale again.

**Not tried.** To give `Fresh` and `Current` a few at a time, with reads between them.

**Test.** `a_watcher_that_is_slow_over_notices_settles_after_a_pause`, which is expected to fail.
