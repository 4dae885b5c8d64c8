# A topic that is dropped and taken up again while a desk is behind brings the time between too

Status: fixed

**Found by:** the check from outside, on real processes, where it is the limit `joined` (P21).

**How it shows.** In `churn-faults` 10,909 messages came that had been published between one subscription's end and the next one's start. They are true, in order and not repeated, and nothing is lost.

**Cause.** While the first subscription is still owed something, the two are followed as one.

**Fix.** Each topic keeps its breaks, and messages are [filtered by their stamps](../exactly-what-was-asked-for.md).

**Test.** `a_topic_that_is_dropped_and_taken_up_again_in_a_cut_leaves_out_the_time_between`, in `scenarios/partings.rs`.

**Attacked by someone else:** not yet
