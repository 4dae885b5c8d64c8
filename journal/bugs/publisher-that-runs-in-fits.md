# A publisher on a crowded core serves its desks at a fraction of their leases

Status: fixed

**How it showed.** With real processes, a publisher that ran for 2 ms in every 40, as under a CPU quota, kept up with its feed of 3,000 messages a second, but a desk caught up at 200 a second. On the fake clock such desks lost messages.

**Cause.** A sweep made up for only 2 ms of a late wake-up. A lease may be no more than twice what arrives, so it never grew to make up the rest. With stops of over 100 ms, the throttle on its lanes had the same fault, and its live messages fell behind for good.

**Fix.** A publisher that is stopped twice within 200 ms makes up for the second stop (`lateness.rs`), in its sweeps and its throttle. The fetch's credit bounds that burst. The real desk now has everything within 2 s.

**Test.** `a_publisher_that_runs_in_fits_serves_its_desks_at_their_leases` and `a_publisher_that_runs_five_times_a_second_gets_through_its_backlog`.

**Cost.** Such a publisher's catch-up comes in bursts, as its live messages already did.

**Attacked by someone else:** 19 simulated worlds with such a publisher behind a narrow link. The throttle's burst lost messages that had been saved before, which is [mended](fits-overflow-a-narrow-link.md). The sweeps' burst lost next to nothing.
