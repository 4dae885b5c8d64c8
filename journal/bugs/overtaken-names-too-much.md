# The notice for a rewind can name messages that were delivered

Status: fixed

**Found by:** a review, and the check on real processes (`rewind-on-a-shared-stream`).

**How it showed.** A desk had one topic of a stream and rewound another, or had dropped a topic over 16 times. Its `Overtaken` notice spanned messages that the application had had.

**Cause.** A stream remembered 16 stretches that it had skipped, and joined the oldest two beyond that.

**Fix.** Only stretches that have left the window are joined. Messages that are skipped one by one take a bit each.

**Test.** `a_rewind_past_forty_drops_names_only_what_was_skipped` and `a_rewind_on_a_stream_of_two_topics_names_only_what_was_skipped`. The random model now allows no such notice to name a message that was told.

**Cost.** A stream of which only some topics are wanted keeps a quarter of a byte for each message in the window.

**Attacked by someone else:** real processes, with a rewind of 10 s on a stream of two alternating topics. No notice named a delivered message. But at 400,000 messages a second the two million notices froze a Python desk for 16 s, and 737,000 live messages expired. Before the fix it lost none.
Now, once 4,096 such notices wait, a stream gets only 16 more, and the first spans the rest: `a_rewind_brings_too_few_notices_to_hold_up_live_messages_…`.

At first waiting messages counted too, so a burst on another stream widened a notice for 30 skips: `messages_that_wait_do_not_make_a_rewinds_notices_wider`.

**Left at first.** That first notice names delivered messages too. A notice is a range of a stream, and says nothing of topics. Where delivered and skipped messages alternate, each exact notice covers one message, so *n* skips take *n* notices.
They are owed at once, and were what lost live messages. To spread two million so thinly that they did no harm, at 10,000 a second, would leave gaps untold for 200 s. So with such notices no bus can be both exact and prompt.
One that named a topic could be, and would change the interface in four languages.

**Attacked again:** real processes. Waiting messages count towards the 4,096, so during a burst on another stream a rewind past only 30 skips named 14 delivered messages.

**Attacked by someone else:** again on real processes, while 20,000 messages of another stream waited. With 30 skips on each of 1 or 100 streams, every notice was exact. With 9,000 skips, two of 4,112 were wide, as said above.

**Checked by someone else:** the count is right: *n* skips take *n* notices that name only a range. But it proves nothing beyond the present interface, and a notice that names a topic is left to try. The wide notice errs on the safe side: it hides no loss.

**Put off.** A notice that names a topic is a new field in four languages and in recordings, and the desk would have to keep the topic of each skip. To give exact notices by degrees needs more of them than `a_rewind_brings_too_few_notices_…` allows.

**Second fix.** Beyond 4,096, [each notice names a topic](../exactly-what-was-asked-for.md#notices-by-topic). Tests: `a_rewind_past_twenty_thousand_skips_names_no_message_that_was_delivered`, `a_notice_for_a_topic_leaves_out_…` and `every_language_is_told_which_topic_…`.

**Attacked by someone else:** not since the second fix
