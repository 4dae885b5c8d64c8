# A watcher that turns slow is handed old changes before `Stale`

Status: fixed

**How it showed.** A watcher's application took 400 ms over one change. It was then handed the rest of its batch, up to 255 changes, with no `Stale`, however long it took over each. So an old screen passed for live.

**Cause.** A subscriber's batch ends early when the application turns slow. A watcher's did not, in any language.

**Fix.** Its batch ends once it has taken 20 ms. Python and Java, which copy a batch, give the rest back then, and also before `watch` and `unwatch`. The next poll has it again, behind any `Stale`.
A `LiveMap`'s `changes`, and Python's `poll`, hand over a whole list at once, while it is fresh.

**Tests.** `a_watcher_that_turns_slow_is_told_before_its_next_update`, `test_a_watcher_that_turns_slow_is_told_before_its_next_update`, `aWatcherThatTurnsSlowIsToldBeforeItsNextUpdate`.

**Cost.** A reading of the clock for each update, and in Java a lock. In Rust the batch's length is no longer known beforehand.

**Attacked by someone else:** a real C watcher turned slow at 1,000 changes a second. It held, unless it had once polled seldom: [longer batches](one-message-for-each-frame.md) then let changes 1 s old come before `Stale`.
