# With thousands of topics late, `Behind` is early and `Current` seconds late

Status: fixed

**Found by:** a review of the promises

**How it showed.** With 6,000 topics, `Current` came 1.17 s after a topic had caught up, where 25 ms is promised (fake clock). `Behind` could come 25 ms early, and a late watcher's `Stale` 62 ms.

**Cause.** Both were the price of the cure for [desks of many topics that stayed behind for good](../the-queue.md).

**Fix.** [Exact notices, and young messages first](../young-messages-first.md). A late watcher looks ahead only as far as its next regular look, 20 ms, which is within the 25 ms that its promise allows either way.

**Cost.** A desk that is behind may hand over the messages of different streams in another order than they came. A survey looks at every stream that has a hole, where it looked at 2,048 of them. Events are numbered in steps of 4,096, which lasts 47 years at 3 million a second.

**Tests.** All of `queue/many_topics.rs`, and `a_late_reader_is_not_told_stale_of_a_stream_that_has_over_25_ms_left`.
