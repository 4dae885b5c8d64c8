# `replay --onto` showed a key as live that the recorder knew to be deleted

Status: fixed

**Found by:** the random test of recordings with two publishers of one topic.

**How it showed.** One publisher deleted a key before the recording began, or while the recorder was cut off. The recorder disputed the other's value, and desks of the replay had it live (simulated, 4 of 60 seeds).

**Cause.** A watcher learns of such a delete from a snapshot, and tells its application nothing, since it never had the key from that publisher. So no line had it.

**Fix.** After each snapshot the recorder writes a `deleted_earlier` line for each such key that another publisher has. A replay plays it as a put of the other's value and a delete, in the order of their dates. An archive's segments open with it too.

**Test.** `a_recording_that_begins_late_or_has_a_cut_gives_the_live_values_that_the_recorder_had` is no longer expected to fail.

**Cost.** A new kind of line, which an earlier `replay` refuses. Older recordings still lack those deletes.
