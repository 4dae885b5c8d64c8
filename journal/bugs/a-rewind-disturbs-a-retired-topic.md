# A rewind retires a living topic, or puts a retired one behind

Status: fixed

**Found by:** outside tests of the clients and of a recorded cluster, on real processes

**How it showed.** A name was retired and used again. A desk that had the new topic's messages added a rewind, and got the old topic's `Retired` after them, so it took a running train off the screen. Another desk that had had `Retired` was told `Behind` for that topic while its rewind awaited an answer.

**Cause.** A rewind takes up every retired topic that it reaches. Its stream then passed that end again, and counted the rewind as the topic's lag.

**Fix.** An end is not told once the stream has delivered a later message and the name has a later topic. A topic whose end has been told has no lag.

**Wrong guess.** At first a later notice was enough. The random worlds showed a desk that had such notices before the names came, and so never had `Retired`.

**Cost.** None.

**Tests.** `a_rewind_does_not_tell_of_an_old_topics_end_after_messages_of_the_next_of_its_name` and `a_rewind_does_not_put_a_topic_behind_whose_end_has_been_told`.
