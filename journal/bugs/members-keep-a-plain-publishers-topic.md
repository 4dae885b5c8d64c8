# Members that succeed a plain publisher do not remove its topics

Status: fixed

**Found by** reading.

**How it showed.** A plain publisher was replaced by members of a feed of its name. A topic that they lacked stayed on the screen, stale, and the watch was never complete.

**Cause.** Only a later life of the very same name removed a stream, and a member's name has its own suffix.

**Fix.** A live and complete member does too, if no running member has the topic.

**Test.** `members_that_succeed_a_plain_publisher_remove_a_topic_that_they_lack`.
