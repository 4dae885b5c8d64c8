# Four faults of the rewritten merge

Status: fixed

**Found by:** an outside test of feeds on real processes, before any release. Each test is a script in `outside/finds/core`, which failed before the fix and passed in one run after it.

| Script | Cause | Fix |
|---|---|---|
| `a-feed-of-many-topics-never-arrives` | Reviews of 20,000 names left no time to read | Calm names take a short path, and reviews are spaced. All came in 3.0 s |
| `a-closed-feeds-next-run-loses-its-first-messages` | A spare that had died long before kept a close uncertain, so a run that began alike passed for a copy | One unheard for a window before the close is dead |
| `a-topic-that-ends-like-its-namesake-is-dropped` | The same last message marked a life in a backlog as a copy | Not if its earlier messages differ from that life's |
| `a-quiet-topic-is-not-behind-after-a-rolling-restart` | A member without the topic gave it no lag once it was not live | It lags from when that member was last level |
