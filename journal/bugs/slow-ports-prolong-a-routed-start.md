# Desks on slow ports keep a healthy one behind for 20 s after routed publishers start

Status: fixed

**Found by:** `routed_publishers_that_start_together_cost_a_slow_port_nothing` turning red, in the simulator.

**How it showed.** Twenty publishers start with a `ttl` of 4, and two desks of three have ports of 3 Mbit/s. In the first draw the third desk was 3.7 s behind, and was not current when the feeds stopped at 22 s.
The test counts the 98 deliveries that then came late to the slow ports as lost. Nothing expired, no packet was missed, and the desks were told `Behind`.

**Cause.** A quiet start holds messages for up to 2.8 s. The throttle then follows the median desk's vote (`publisher/live/throttle.rs`). While that is *strained* it goes at half the feed's rate, to make room for what desks have lost,
although after a quiet start they have lost nothing. So the backlog grows for 5 s, and then shrinks at 0.15 s a second.

**It is no regression,** as far as 150 draws show. The first was near the edge already, and some change of timing tipped it. Which one was not traced.

| Simulated, 150 draws | Longest wait at the healthy desk: median, 90th percentile, most | In the first draw | Draws that fail |
|---|---|---|---|
| f6e956b | 2.69, 3.14, 3.77 s | 3.36 s | 0 |
| 10b376ea | 2.68, 3.13, 3.74 s | 3.72 s | 1, the first |

**Wrong guess.** That deleting the throttle's hurrying (fa906857) did it. By reading, that acts only on a backlog of nearly a window, and this is a third of one.

**Fix.** None was tried, since the throttle is to be replaced. Its successor should go slower than the feed only for desks that lack something.

**Test.** That test is expected to fail, with its workload, seeds and assertions unchanged. Its other eleven draws are a test of their own, which passes.

**Attacked by someone else:** One run of the first draw agrees: nothing was lost, and the healthy desk was 3,724 ms late. The mark stands [without the mend having been tried](../changed-tests.md).

**Since [the new recovery](../data-plane-status.md),** `routed_publishers_that_start_together_cost_a_slow_port_nothing` passes unchanged, and no longer counts as an expected failure.
