# A replay makes a third of a load complete

Status: fixed

**Found by:** a tester of the operator's tools, on real processes.

**How it showed.** A life crashed when the recorder had one small topic in step, and only some changes of a large one. A desk of `replay --onto` got `InStep` and `Synced` of a map that the publisher never had while complete. It was told `Stale`.

**Cause.** An actor was complete once it had the topics that the recorder had in step.

**Fix.** Unless the recording was `synced` with that life, it also waits for the topics that had early changes, or were its predecessor's and never removed.

**Test.** `a_replay_deletes_no_keys_for_a_successor_of_which_the_recorder_had_only_one_topic`.

**Cost.** The replay's desks do not get that life's small topic in step either, though the recorder did.

**Attacked by someone else:** On real processes the first case passes. But if the publisher is older than the recording and changes nothing, and the file ends before its large topic is in step, the replay is still `Synced`, and a waiting `get` gives 0 with 1 key of 200,001. That was so in 3 runs of 3 with `--max-size`, and 3 of 3 with a crash. After 91fafd5 both pass, once each, and so do twelve more random runs.

**Mended again.** The actor waits for every stream of that life that any line of state or any loss names, unless it is known to be plain. The test is `a_replay_does_not_complete_a_first_life_one_of_whose_topics_never_came`.
So a life that crashed, and was never `synced`, is not complete in a replay if it had a plain stream with no message.
