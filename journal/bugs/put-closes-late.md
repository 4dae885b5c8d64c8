# A restart of `lineside put` is told as a conflict of names, or fails for want of a port

Status: fixed

**Found by:** a tester of the operator's tools, on real processes.

**How it showed.** SIGTERM and then the successor, as the documents advise, gave desks `NameConflict` 9 times of 9. With no spare port the successor gave 1, and the state was gone from the bus.

**Cause.** `put`, a slow `pub` and `replay` slept for 200 ms at a time, and went back to sleep after a signal. So the close began after the successor had.

**Fix.** They sleep on a socket that the signal makes readable.

**Test.** `a_request_ends_a_sleep_at_once_even_if_it_came_just_before`.

**Cost.** None.

**Attacked by someone else:** 12 restarts of `put` on a single port, at once and after 0.3 s, on real processes at 8ee4236. The successor always got the port, and its state was on the bus.
