# `record` gives 0 without a whole topic, if its publisher closes while the recorder is stopping

Status: fixed

**Found by:** a tester of the fix, on real processes.

**How it showed.** A job had one topic of 1 key and one of 50,000, and closed 0.1 s after the recorder's Ctrl-C. The file had no key of the second, and ended `"behind":false`: 5 of 5.

**Cause.** The recorder took one stream in step for all of that life's state. It could not do better, since no update mentions a stream that has never been in step.

**Fix.** The watcher answers instead, by stream (`has_all_state`): each must have been in step as its closed life ended. The recorder's own list of lives is gone. The same case now has all 50,000 keys, 5 of 5.

**Test.** `record_does_not_end_well_with_only_one_topic_of_a_publisher_that_has_closed`.

**Cost.** A recorder that is stopping also waits, for up to 1 s, for a publisher of state that it has only just heard.

**Attacked by someone else:** 50 random rows of lives with state, each with four recorders, most of them paused, cut off or delayed, on real processes. None that began before the last life ended passed for whole without its state.
