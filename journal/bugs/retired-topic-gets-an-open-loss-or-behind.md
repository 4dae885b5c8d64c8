# A retired topic gets an open `Loss`, or is `Behind` again

Status: fixed

**Found by:** an outside test of the core, on real processes.

**How it showed.** A rewind over a crash gave an open `Loss` for a topic that had been retired before it. And the last topic of a shared stream was `Behind` after its `Retired`, when the stream got a `Loss`.

**Cause.** The rewind's notice ignored the end that the retirement gives. A shared stream's notice was filed under its last topic, retired or not, and a waiting notice puts its topic behind.

**Fix.** If every wanted topic of a stream is retired, the notice ends where they do. A stream's notice is filed under a topic that is not retired.

**Test.** `a_rewind_over_a_crash_gives_no_open_notice_for_a_topic_that_was_retired_before`, `a_retired_topic_is_not_behind_when_its_stream_gets_a_loss`.

**Cost.** None.
