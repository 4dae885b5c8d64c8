# State that lacked a change from between two watches was fresh for a moment

Status: fixed

**Found by:** the random storms of `lineside-state`, in 1 fresh seed of 2,000. It came with the breaks between subscriptions, and was in no release.

**How it showed.** On the fake clock, a watch ended during a cut, and a new one began. Its stream was in step at change 0. Change 1 then came, and was dropped as belonging to neither watch.
The stream no longer lagged, so it was `Fresh` until the next review, up to 20 ms later.

**A wrong guess** was that the change still waited in the subscriber's queue. A mend for that changed nothing.

**Fix.** State is not fresh once its stream has dropped a later change.

**Test.** `state_that_lacks_a_change_from_between_two_watches_is_not_fresh`.
