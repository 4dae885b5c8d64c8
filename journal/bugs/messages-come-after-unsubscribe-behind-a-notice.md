# Messages come after `unsubscribe` if a notice waits behind them

Status: fixed

**Found by:** random runs on full cores. An outside test of the core traced it on idle ones.

**How it showed.** A slow desk had a backlog with an `Overdue` behind it. After `unsubscribe`, 31 messages came, for 2.1 s.

**Cause.** Only the messages at the end of a topic's queue were withdrawn, so that no notice would follow a gap. Messages of retired topics were kept on purpose, and those of forgotten topics and epochs were never looked at. The promise had been widened to allow all that.

**Fix.** Every message that is not lent is withdrawn. So is each `Loss` and `Retired` that follows, and the stream goes back to before them, so that a later rewind gets them all again. The promise has its one exception again.

The first attempt left those notices in the queue, behind the `Unsubscribed`. The simulator's checker and the members' oracle both took that for a silent gap, and an application that had subscribed again would have done so too. A notice for a stream with other topics still stays.

**Test.** All of `retiring/unsubscribing.rs`, and `unsubscribing_leaves_no_gap_before_a_notice_that_waits`, which used to expect the messages.

**Cost.** `unsubscribe` goes through the whole queue once if a notice with an older date waits behind the topic's messages, as an `Overtaken` does.
