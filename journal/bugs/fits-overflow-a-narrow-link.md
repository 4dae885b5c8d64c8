# A publisher that runs in fits overflows a link that could have carried it

Status: fixed

**How it showed.** Simulated: a publisher ran for 20 ms in every 200, behind an uplink with over three times the room that it needed. Four desks lost about 10,000 messages in 8 s.
They had lost none before publishers in fits were [allowed for](publisher-that-runs-in-fits.md).

**Cause.** The throttle made up for a whole stop in the first instant of the next fit. Each such burst overflowed the queue, and cut the leases that would have mended it.

**Fix.** The throttle's waits are shortened instead, by the share of the time that the publisher runs, and by less than would be enough. Its speed rises with its backlog, until that just fills each fit (`throttle.rs`).

**Test.** `a_publisher_that_runs_in_fits_does_not_overflow_a_link_that_could_take_them`.

**Cost.** Such a publisher's messages wait a few fits longer. One whose fits are too short for its link and queue to take the feed still loses messages, with notices.

**Attacked by someone else:** 35 simulated mixes of fits and pauses on wide links, at 5,000 and 75,000 messages a second. A busy publisher in fits [after a long pause](fits-after-a-long-pause.md) now loses messages that it saved before, which is open.
