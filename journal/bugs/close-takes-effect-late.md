# On a busy host, a successor that opens just after `close` is taken for a twin

Status: fixed

**Found by:** a tester of the fixes for closes and restarts, on real processes

**How it showed.** One thread called `close` with much still unsent, and another opened the successor 5 or 20 ms later. On two cores shared with four spinning processes, 4 runs of 6 gave `NameConflict`, and old messages after the successor's `NewEpoch`. The screen ended on an old value.

**Cause.** `closed_at` was the time at which the closing thread got the protocol's lock, after twice waiting for the link's. Python started a thread first. Meanwhile heartbeats said that the life was open.

**Fix.** The first thing that `close` does is to store the time, with no lock. Whichever thread next drives the protocol passes that on before it writes a heartbeat. Python does so before it lets go of the interpreter.
The same 6 runs then had no conflict and mixed nothing. One had not received all of its 100 MB when the script stopped.

**Tests.** `a_close_counts_from_its_call_so_a_successor_that_opens_at_once_is_no_twin` on sockets, and `a_successor_that_starts_before_the_driver_has_acted_on_the_call_to_close_is_no_twin` on the fake clock.

**Cost.** One atomic load for each datagram that a publisher reads, and each batch that it sends. A thread that has been started to call `close`, and has not yet done so, has closed nothing: a life that opens then is a real twin.

**Attacked by someone else:** over 200 restarts with no gap, by `async with` in Python, on real processes and two busy cores. No life was called a twin.
