# The documents said that the wall clock is never read, and it is

Status: fixed

**Found by:** a tester of every promise, on real processes (P57).

**How it shows.** A publisher of 2,000 messages read it 678 times. With readings that jumped by days, and steps of 0.1 to 1 s during pauses and cuts, nothing was lost or mistold.

**Cause.** [A fix](slow-application-delays-an-open-notice.md) needs to know how long a datagram waited in its socket, and Linux stamps arrivals by the wall clock alone.

**Why it stays.** Without those stamps, desks and publishers that run in fits lose messages, which is worse. A wait that would begin before the socket was last empty is not believed, so a step of the clock errs by no more than the time between two polls.

**Fix.** docs/promises.md says what is read, and P57 now asks for what matters: that wall clocks need not agree, and may be set. A stamp from the future is taken to be from before the clock was set back, so its wait is right.
After a step that is shorter than the wait, a stamp could be from either side of it, and the wait errs short by the step, which is the safe side.

**Tests.** `a_wall_clock_that_is_set_back_by_more_than_a_wait_does_not_shorten_it` and `no_series_of_steps_between_readings_makes_a_wait_seem_longer`, in `sys/batch.rs`.
