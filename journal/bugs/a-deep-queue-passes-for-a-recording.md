# A publisher behind a deep queue is taken for a recording

Status: fixed

**Found by** an outside test of slow links, where `dropped_stale` was 2,720.

**How it showed.** On the fake clock, a path that is suddenly 2.5 s long brought the desk 49 of 1,050 messages, though it lost no packet.

**Cause.** After 2 s of silence a desk believes only a heartbeat that is on time, or an answer within 1 s. Behind such a queue neither ever comes, so it dropped everything for as long as the queue stood.

**Fix.** An answer that takes up to 10 s still shows that the publisher outlived the start of the silence. It lifts the doubt for 2 s, once for each hello, and is used for nothing else. Ages stay true, so the topic is behind.

**Test.** `a_publisher_behind_a_queue_that_is_suddenly_seconds_long_is_not_mistaken_for_a_recording`.

**Left.** What arrives before the first such answer is dropped and fetched again. Behind a sudden queue of 6 s that is too late for 102 messages, which get a notice: `a_queue_that_is_suddenly_over_half_a_window_long_loses_nothing` is expected to fail.
