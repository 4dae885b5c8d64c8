# A dropped topic is let go without a word for what a paused publisher had yet to send

Status: fixed

**Found by:** the random model (seed 11003557).

**How it showed.** A publisher was paused for over a window with messages waiting for their lanes, and a desk dropped their topic meanwhile. `Back` withdrew the open notice, and no exact one named them.

**Cause.** A heartbeat was taken to settle all that was older than the window. But it does not count messages that are still waiting.

**Fix.** It settles nothing beyond the oldest of those (`unsent_for`).

**Test.** `a_dropped_topic_is_owed_what_a_paused_publisher_had_yet_to_send`.

**Attacked by someone else:** one real run, with a pause of two windows after a burst of 30 MB. An exact notice named what was owed.
