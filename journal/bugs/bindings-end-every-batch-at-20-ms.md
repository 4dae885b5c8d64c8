# Java and Python's loops fall behind with time to spare, if frames are long

Status: fixed

**Found by:** a tester of [the first fix](one-message-for-each-frame.md), on real processes.

**How it showed.** With frames of 100 ms and work that needed 30% of the time, they were 22 to 31 s behind after 45 s.

**Cause.** Each ended a batch after 20 ms, whatever the application's overhead.

**Fix.** They ask the library whether it is overdue.

**Test.** `a_binding_does_not_end_the_batch_of_an_application_whose_frames_are_longer`.
