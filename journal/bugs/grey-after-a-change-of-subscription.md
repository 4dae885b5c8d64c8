# A topic that is behind when its subscription changes stays grey for good

Status: fixed

**Found by:** a tester of the client libraries, on real processes.

**How it showed.** After `unsubscribe` and a narrower `subscribe` during a publisher's pause, 400 live messages came and `Current` never did.

**Cause.** Dropping a topic ended its `Behind` without a word, which no document said.

**Fix.** The subscriber remembers such topics, up to 65,536. One that is wanted again is told `Behind` anew, or else `Current` once it has been held for `behind_after`.

**Test.** `a_topic_dropped_while_behind_is_called_current_once_it_is_wanted_again_and_has_caught_up`. Two judges now allow that one `Current` ([changed tests](../changed-tests.md)).

**Cost.** An application that forgets a `Behind` at `unsubscribe` may get a `Current` that it does not need.

**Attacked by someone else:** real Python and C desks. A killed or paused publisher's topic was `Behind` anew after up to 35 s away, and never wrongly `Current`. **A topic still stays grey for good if it is dropped again while its new `Behind` waits unread:** 52 and 68 of 100 topics, in C with an array of 16. With one drop, or a large array, none did.

**Mended since.** A topic is still remembered while its second `Behind` waits: `a_topic_dropped_again_before_its_second_warning_was_read_ends_current_when_wanted_again`.
