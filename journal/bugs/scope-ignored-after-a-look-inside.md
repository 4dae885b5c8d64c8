# A scope is ignored at a desk that once subscribed inside it

Status: fixed

**Found by:** an outside test of the core, on real processes.

**How it showed.** A desk had subscribed within a publisher's scope for a second. When that crashed 22 s later, the desk was `Behind` on `>` for 10 s, and got a `Loss` for `>`.

**Cause.** Whether the publisher could have a wanted topic was judged by every pattern that the desk had ever had.

**Fix.** Only patterns count that were live after the publisher's topics were last known. A witness's word of an end is likewise held against each subscription's own pattern and time together.

**Test.** `a_subscription_that_ended_long_before_a_crash_casts_no_doubt`, `a_subscription_that_ended_before_a_missed_epoch_began_gets_no_notice_of_it`.

**Cost.** None.
