# The documents said that the wall clock is never read, and it is

Status: open

**Found by:** a tester of every promise, on real processes (P57).

**How it shows.** A publisher of 2,000 messages read it 678 times. With readings that jumped by days, and steps of 0.1 to 1 s during pauses and cuts, nothing was lost or mistold.

**Cause.** [A fix](slow-application-delays-an-open-notice.md) needs to know how long a datagram waited in its socket, and Linux stamps arrivals by the wall clock alone.

**Why it stays.** Without those stamps, desks and publishers that run in fits lose messages, which is worse. A wait that would begin before the socket was last empty is not believed, so a step of the clock errs by no more than the time between two polls.

**Test,** expected to fail. `nor_any_shorter`, in `sys/batch.rs`, shows what still depends on that clock: if it is set back, a datagram that is waiting seems just to have come. docs/promises.md now says what is read, and P57 stands as broken.
