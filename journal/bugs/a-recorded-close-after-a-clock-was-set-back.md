# A recorded close ends a silent publisher whose clock was set back

Status: fixed

**Found by** reading, and then shown on the fake clock.

**How it showed.** A host's clock was set back between two lives. While the second was cut off, the close of the first was played to a desk, and the topic turned `Current`.

**Cause.** A life that closed without answering replaced an elder if it was dated later, by any amount.

**Fix.** Its date must also be no later than its birth by the desk's own clock. And it replaces nobody if the desk read it as it came, since it was then asked and did not answer.

**Test.** `a_recorded_close_does_not_replace_a_silent_publisher_whose_clock_was_set_back`.

**Cost.** If a crashed publisher's successor hears nothing from a desk and then closes, the topics stay behind there until the next life answers.

**A paused desk** was still deceived if the date fell within the silence. Heartbeats now also date a birth from the host's boot, and that orders two lives of a host: `a_paused_desk_does_not_believe_a_recorded_close_that_is_dated_within_its_publishers_silence`.
That costs about 15 bytes in one heartbeat a second. Lives of two boots have no order, so a successor that comes and goes within a desk's pause, after a reboot, leaves the topics behind until the next life answers.
