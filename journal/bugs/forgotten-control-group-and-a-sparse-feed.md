# A switch that forgot only the control group still made a sparse publisher silent

Status: fixed

**How it showed.** On the fake clock, a desk's only publisher sent a message every 260 or 350 ms. In about half of 16 timings it was called `Silent`, though it was well.

**Cause.** The count towards [the reminder](forgotten-control-group-called-silent.md) began again after 200 ms with no packet, and each packet put off the other remedy, which is to ask for copies.

**Fix.** The count goes on for as long as the publisher shows in any way that it lives. It waits for the answer to one knock, and begins again only when a second is needed.

**Test.** `a_switch_that_forgets_the_control_group_is_reminded_before_a_sparse_feed_is_called_silent`, in `scenarios/unicast.rs`, now at four rates.
