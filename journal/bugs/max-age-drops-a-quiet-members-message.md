# `max_age` drops a member's fresh message after a quiet spell

Status: open

**Found by:** an outside test of the fixes to the core, on real processes.

**How it showed.** A lone member with `--alive-within 300ms` got a line every 0.5 s, and `sub --max-age 200ms` named 3 to 7 of 50 `TooOld`. 51845137 delivers all.

**Cause.** By reading: the message races the heartbeat that renews the lease. The rule that a member which is not level has not shown a message to be young is kept, since without it a backlog passed for new.

**Fix.** None. To hold the message until the next heartbeat would pass the backlog of a member that wakes, publishes it and calls `alive`, which sends the same packets. A source that gives a sign of life within `alive_within` does not have the problem.

**Test.** None. It has no expected failure yet.

**Cost.** None.
