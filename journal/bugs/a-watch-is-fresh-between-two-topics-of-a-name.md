# A watch is fresh between two topics of a name

Status: fixed

**Found by:** an outside test of feeds on real processes, before any release.

**How it showed.** A name was retired and declared again while the application was away. Its next poll ended at `Removed`, and the status was complete and fresh, though the successor was 2.5 s old.

**Cause.** A poll ends there so that the successor's `Stale` can go first. The status spoke only of the watcher's own map, which had the successor.

**Fix.** A status is not fresh while a change older than `behind_after` waits beyond such an end. It stays complete.

**Test.** `outside/finds/core/a-watch-is-complete-between-two-topics-of-a-name`.
