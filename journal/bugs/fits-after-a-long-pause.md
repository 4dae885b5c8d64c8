# A busy publisher that runs in fits after a long pause never gets through its backlog

Status: fixed

**How it shows.** Simulated, on wide links: a publisher of 75,000 messages a second pauses for 8 s of a window of 10, and then runs for 5 ms in every 50. Two desks lose 28,000 messages between them, with notices.
After a pause of 4 s nothing is lost, but the desks are behind until the fits end. The mend for [fits that overflow a link](fits-overflow-a-narrow-link.md) brought this: without it nothing is lost.

**Cause.** From the code: in fits the throttle goes at a quarter of its speed, and counts on the backlog to raise that. It measures the backlog against the last stop of over 100 ms, which shorter stops do not replace.
So a feed of over 25,000 messages a second settles at a backlog of up to 1.6 times that pause, or more under strain.

**Fix.** Each fit shortens the stop that the backlog is measured against, until the speed keeps up with the feed without the backlog growing. That ends once listeners are strained: a first attempt
without this lost ten times as much behind a link that could not carry the feed within the fits. Simulated, three draws of the case above now lose nothing, where each lost about 50,000.

**Test.** `a_busy_publisher_that_runs_in_fits_after_a_long_pause_gets_through_its_backlog`, in the simulator's `strained.rs`.

**Attacked by someone else:** 400 random workloads, with the fix and without. It saves some and [makes others lose](fits-hurry-a-backlog.md) that did not, which is partly mended.
