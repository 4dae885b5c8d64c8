# `get --expect` gives 0 for a topic that nobody keeps

Status: fixed

**Found by:** a tester of the operator's tools, on real processes.

**How it showed.** With a misspelt topic and the name of a live publisher, it printed nothing and gave 0. Without `--expect` it gave 1.

**Cause.** It looked at the watch's publishers, which include those that are expected and have no such topic.

**Fix.** It needs a stream that has been in step, even an empty one. Three real runs of three then gave 1.

**Test.** `get_tells_an_empty_topic_from_one_that_an_expected_publisher_does_not_keep`.

**Cost.** None.

**Attacked by someone else:** The first case gave 1 in 3 real runs of 3. Nine others, five real runs each, were all right: among them a topic that was empty, emptied or plain, and an expected publisher with no topics.
