# A rewind is cancelled in silence if its topic is dropped at once

Status: fixed

**How it showed.** A desk subscribed with a rewind of 3 s and unsubscribed after 58 ms. It never got 18 messages that were 0.3 to 1.5 s old.

**Cause.** What a dropped subscription was still owed was measured from its call, without its rewind.

**Fix.** `Progress::unsettled_for` and `Subscriptions::remove` count the rewind.

**Test.** `a_rewind_is_still_owed_when_its_topic_is_dropped_at_once`.

**Attacked by someone else:** rewinds dropped at once or after a second, during cuts of 0.1 to 15 s, with crashes, closes and restarts. None was cancelled.
