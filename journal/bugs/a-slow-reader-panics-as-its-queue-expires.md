# A slow reader panics as its queue expires

Status: fixed

**Found by:** outside tests of streams and of keyed state, on real processes

**How it showed.** A subscriber or watcher that read slowly panicked 15 s after a topic was retired ("a name outlives all mention of it") or a publisher had closed ("a feed outlives its events"). Every later poll failed. No fault was needed.

**Cause.** A name or a feed is dropped once the events that mention it have been read. `Inbox::expire` looked up the topic of every entry in the first chunk, including those that had been read.

**Fix.** It looks only at unread entries.

**Then.** Giving each publisher's events their own window made the same mistake in the code that dates a new chunk. Random worlds with slow readers found it in 2 seeds of 60. The inbox now shows its chunks to nobody, only their unread events.

**Cost.** None.

**Tests.** `a_half_read_chunk_fills_up_after_a_topic_that_was_read_is_forgotten`, `a_half_read_queue_expires_after_a_topic_that_was_read_is_forgotten` and `a_half_read_queue_expires_after_a_publisher_that_was_read_is_forgotten`.
