# An application that waits before it reads each batch gets one event a round

Status: fixed

**Found by:** a tester of the client libraries, on real processes.

**How it showed.** With 33 ms between `poll` and the loop, a subscriber got 30 messages a second and was 108 s behind after 110 s. A Python watcher beside a thread that parses JSON could not avoid it, and took half of its feed.

**Cause.** A batch's deadline ran from the poll, so it was over after the first event. With one message in each round, the wait was never learned as overhead.

**Fix.** The wait before the first event is measured. Up to twice a recent one is added to the deadline, and one that has come twice counts as overhead. Both wear off as the application runs without waiting.

**Test.** `an_application_that_waits_for_its_display_before_reading_a_batch_gets_many_messages_a_frame`. Real: waits of 33 and 300 ms keep up. The Python watcher keeps up with 10,000 changes a second beside parses of 42 ms. Beside parses of 156 ms it has 3% of the interpreter, and took 85%.

**Cost.** One more reading of the clock for each batch. After a pause between a poll and its first event, a second one there within as long again does not end its batch.

**Attacked by someone else:** real Rust and Java desks. A wait of 33 ms before or after the batch keeps up. **The same wait just after the first event still gets one event a round,** as with `peek`, or a transaction that a Java handler begins at its first message: 59 s behind after 60 s, and told so.

**Mended since.** A fixed cost just after the first event also ended every batch there. The batch of two messages that is tried now and then is never ended early: `an_application_that_waits_after_the_first_event_of_each_batch_gets_many_messages_a_frame`.
