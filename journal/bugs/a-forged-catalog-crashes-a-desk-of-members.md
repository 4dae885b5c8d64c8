# A forged catalog crashes a desk that follows a feed with members

Status: fixed

**Found by:** the fuzzing of fields, on a new draw that a trial of another layout of lanes had dealt it.

**How it showed.** The desk panicked with "a name outlives all mention of it" as it read a `Disagreement`.

**Cause.** The merge links each stream of a member to that stream's latest topic, and drops the link when the stream's only topic is forgotten.
If the merge never takes a later topic of the stream, the link stays with the earlier one after that has been forgotten and its names dropped. We found no way to that but a forged name for the later topic.

**Fix.** When a topic is forgotten, a link to it passes to the stream's latest topic.

**Test.** `a_forged_name_for_a_members_second_topic_of_a_stream_does_not_crash_a_desk`. The merge asserts at each review that its links have names, so every random test with members checks that too.

**Cost.** None was seen.
