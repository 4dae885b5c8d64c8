# `max_age` takes a patient topic's messages

Status: fixed

**Found by:** an outside test of a recorded cluster, on real processes

**How it showed.** A publisher added an alarm topic to the stream of a topic that a desk wanted within 200 ms. In a cut of 1 s the first alarms were given up as `TooOld`, though their subscription had no limit.

**Cause.** A hole was judged by the topics whose names had come.

**Fix.** A desk with any more patient subscription gives up only messages that a heartbeat has listed, and none while it lacks names.

**Cost.** Such a desk may wait a heartbeat longer at a hole.

**Test.** `a_hole_is_not_given_up_while_it_may_have_messages_of_a_patient_topic_that_has_no_name_yet`.
