# Stalled and dead pages keep their places, and a large state never becomes live

Status: fixed

**Found by:** two outside tests.

**How it showed.** 64 pages that had stopped reading, or whose host had gone, shut out a new one for 15 minutes. So did 1,100 connections that sent nothing. A page 10 Mbit/s away with 40,000 keys fetched them again for ever. Behind nginx a page was grey for two thirds of the time.

**Cause.** A page's lag was noticed only when its socket took more, and nothing bounded a connection's silence. The 32 frames ran out while the first was still being sent. nginx buffers unless it is told not to.

**Fix.** `TCP_USER_TIMEOUT` and a limit on the wait for a request are both 5 s. Each page has its own backlog, and the 32 frames count from the fewest that have waited since its first. `/events` has `X-Accel-Buffering: no`.

**Test.** `pages_that_have_gone_and_connections_that_ask_nothing_lose_their_places`, and those of `backlog.rs`.

**Cost.** Up to 64 MiB of frames may wait for a page that is being sent a large state.
