# `watch` gives 0 when it is stopped while behind

Status: fixed

**Found by:** an outside test of the operator's tools, on real processes.

**How it showed.** A desk was cut off for the last five seconds of `watch --timeout`, and missed twenty changes. `sub` and `record` beside it gave 3, and `watch` gave 0. So it did within a window of a crash.

**Cause.** A gap gets its notice only after a window. The other two commands wait for what was published before the stop, and `watch` had a loop of its own.

**Fix.** All three stop through `Stopping`. It took any poll with updates for a sign that more waited, which a busy feed need never end, so it now asks the watcher.

**Test.** `watch_gives_3_if_it_is_stopped_while_cut_off_and_0_if_not`.

**Cost.** `watch` takes about a heartbeat longer to stop, and 2 s if it is behind or incomplete.

**Attacked by someone else.** `watch --expect` then gave 3 after its feed had retired every topic and closed, since a name with no streams passed for one that was never met. And it still gave 0 after a whole life in a cut, for want of the other commands' `Vigil`. Both are mended: `watch_gives_3_only_if_its_link_was_down_…`.
