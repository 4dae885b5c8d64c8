# A rewind after `unsubscribe` tells a living topic `Retired`

Status: fixed

**Found by:** an outside test of the clients (`outside/finds/clients/a-renewed-rewind-retires-a-living-topic.py`)

**How it showed.** A name was retired and used again. A desk had the new topic's message, unsubscribed, and subscribed with a rewind. It then got the old topic's `Retired`, and took a running train off the screen.

**Cause.** Whether a later message had been delivered was judged by the stream's time, which a rewind sets back. The end of a forgotten topic had no such test at all.

**Fix.** A stream keeps the number of the last message that it delivered, and both paths use that.

**Wrong guess.** The number of the last message that was delivered *or named* will not do. Loss notices can run ahead of the names, and the `Retired` of those topics are still owed. Two random worlds showed that.

**Cost.** Eight bytes for each stream.

**Test.** `a_rewind_after_unsubscribing_does_not_retire_the_living_topic_of_a_name`.
