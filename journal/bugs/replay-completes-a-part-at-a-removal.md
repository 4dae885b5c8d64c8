# A replay makes a part of a load complete if that life dropped a topic

Status: fixed

**Found by:** a tester of the operator's tools, on real processes.

**How it showed.** A life dropped its predecessor's topic, loaded 200,000 keys on another, and crashed before the recorder had them in step. A desk of `replay --onto` was in step and `Synced` with 6,178 to 33,147, in 3 runs of 3. It was left over from [an earlier bug](replay-completes-a-part-of-a-load.md).

**Cause.** A `removed` line made an actor complete if it had nothing left to load, and a life that was never in step had nothing.

**Fix.** That line completes only a life of which the recording names no state, and only once none of its predecessor's topics is left. One real run then gave the desk no part of the load.

**Test.** `a_replay_does_not_complete_a_partly_recorded_successor_that_dropped_a_topic`. `in_a_replay_a_successor_with_no_topics_removes_those_of_the_life_before` guards what worked before.

**Cost.** The replay's desks keep the dropped topic, as stale, where the recorder removed it.

**Attacked by someone else:** One real run of the first case gave the desk no part of the load. In 54 real replays of random stretches of six recordings with kills, restarts, pauses and cuts, in which lives also dropped topics, none ended with a part as live. A restart with no topics at all left the last life's topics stale where the file had removed them, as before the fix.
