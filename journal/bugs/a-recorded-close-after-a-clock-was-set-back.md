# A recorded close ends a silent publisher whose clock was set back

Status: fixed, but for a paused desk whose publisher's silence spans the recording's date

**Found by** reading, and then shown on the fake clock.

**How it showed.** A host's clock was set back between two lives. While the second was cut off, the close of the first was played to a desk, and the topic turned `Current`.

**Cause.** A life that closed without answering replaced an elder if it was dated later, by any amount.

**Fix.** Its date must also be no later than its birth by the desk's own clock. And it replaces nobody if the desk read it as it came, since it was then asked and did not answer.

**Test.** `a_recorded_close_does_not_replace_a_silent_publisher_whose_clock_was_set_back`.

**Cost.** If a crashed publisher's successor hears nothing from a desk and then closes, the topics stay behind there until the next life answers.
