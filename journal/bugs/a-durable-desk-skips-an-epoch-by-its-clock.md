# A durable desk skips an epoch because of its publisher's clock

Status: fixed

**Found by:** an outside test of histories, on real processes.

**How it showed.** A publisher's clock was put right between two starts. A whole epoch on disk neither came nor was named. In a feed, one member's slow clock made desks skip what both had.

**Cause.** Every epoch was held against the desk's origin by wall-clock times, even one that followed an epoch which the desk had read. Among members, the latest answer to where the origin lies was taken.

**Fix.** All that follows a known epoch in its folder is read whole. A member whose process has run since before the origin answers by its monotonic clock, and is preferred. Otherwise the desk begins at the first position that any member has published since the origin.

**Test.** `the_rules_hold_in_wider_worlds`, with `Clock`. The choice among members was checked only on real processes.

**Cost.** A start at a time can err early by as much as a restarted member has replayed.
