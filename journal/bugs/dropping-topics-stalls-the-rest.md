# Dropping many topics stalls those that are kept, until they expire

Status: fixed

**How it showed.** A desk that was 300 ms behind dropped 1,000 topics of one stream and kept one. With a round trip of 20 ms, that one stood still for 10 s and lost 723 messages.

**Cause.** The stream stopped at each dropped topic for a round trip, to ask where it ended.

**Fix.** Messages' stamps say that, so the stream [neither asks nor stops](dropped-topic-vanishes.md), whether the topics go in one call or in a thousand.

**Tests.** `dropping_many_topics_of_a_stream_does_not_hold_up_the_one_that_is_kept`, `dropping_topics_of_a_stream_one_by_one_does_not_hold_up_the_one_that_is_kept`.

**Attacked by someone else:** 1,500 drops, at once and over a pause of 4.8 s, with and without 5% loss. The kept topic lost nothing, and was no later than the pause.
