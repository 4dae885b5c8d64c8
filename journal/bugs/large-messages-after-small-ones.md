# Large messages that follow many small ones are fetched too slowly, and expire

Status: fixed

**Found by:** an outside test of the core, on real processes.

**How it showed.** A stream that had had 30,000 small messages got 30 MB of large ones during a desk's cut of 5 s. On an idle wide link, 140 of the 400 expired.

**Cause.** The window judged a stream's rate, and a hole's size, by the mean of all the messages that the stream had ever had. So the greatest speed was a multiple of a feed that seemed tiny.

**Fix.** Each stream marks its running total of bytes every 64 KiB (`publisher/window/sizes.rs`), and sizes are read between the marks.
Reading each message's length as it is freed would be exact, but costs a cache miss for each.

**Test.** `large_messages_that_follow_many_small_ones_are_fetched_in_time_after_a_cut`.

**Cost.** 32 bytes for each stream, and 16 for each 64 KiB in the window. A heartbeat's `message_bytes` is still a mean over the publisher's life.
