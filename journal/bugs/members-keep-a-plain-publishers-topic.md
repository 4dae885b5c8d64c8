# Members that succeed a plain publisher do not remove its topics

Status: fixed

**Found by** reading.

**How it showed.** A plain publisher was replaced by members of a feed of its name. A topic that they lacked stayed on the screen, stale, and the watch was never complete.

**Cause.** Only a later life of the very same name removed a stream, and a member's name has its own suffix.

**Fix.** A live and complete member does too, if no running member has the topic.

**Test.** `members_that_succeed_a_plain_publisher_remove_a_topic_that_they_lack`.

**A bug in the fix,** found by an outside test of it. Half a second of silence was enough, so a paused publisher's keys vanished from a complete, fresh watch.
It must have closed, or been unheard for a window (`a_plain_publisher_that_is_briefly_unheard_…`).
