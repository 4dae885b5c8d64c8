# A second topic of a stream delivers messages that nobody asked for

Status: fixed

**How it showed.** A desk that was behind on one topic of a stream subscribed to another, and got that one's old messages. One topic's rewind also brought the history of the others.

**Cause.** A stream had one start for all its topics.

**Fix.** Each topic has its own, which is held against each message's stamp (`subscriber/streams/bounds.rs`).

**Tests.** `a_second_topic_of_a_stream_that_is_behind_begins_at_its_own_call`, `one_topics_rewind_brings_no_history_of_another`.

**Two things like it are no bugs.** Messages that come after `unsubscribe` were published before it, and were owed. And a topic that is taken up again while it is still owed something
runs on without a break: otherwise the application would see its numbers jump after `subscribe`, with no notice.

**Attacked by someone else:** a publisher whose clock had stood still made the new start late, and messages were skipped in silence. That is [mended](frozen-publisher-joined-late.md).
