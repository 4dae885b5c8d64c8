# A rewind silently skips messages that its stream has passed

Status: fixed

**How it showed.** An application dropped a pattern in the middle of a batch, and subscribed again with a rewind. It got 1 to 3, and then 11. A rewind on a second topic of a stream brought nothing.
Nor was anything said of a rewind whose publisher died before it could be asked.

**Cause.** A stream had one cursor, which never went back, though it also passed messages that the application never saw: withdrawn ones, those of other topics, and those before a subscription.

**Fix.** The stream also keeps how far it has *told*, and what it skipped (`subscriber/streams/skips.rs`). A rewind takes the cursor back as far as that. Skipped messages that are older still could come only
out of order, so they are named in a notice with the cause `Overtaken`. If the publisher dies first, the rewind is taken to reach the start of its window.

**Tests.** `messages_that_a_drop_withdrew_are_not_skipped_by_a_rewind`, `a_rewind_on_a_second_topic_of_a_stream_is_delivered_or_named`, `what_a_rewind_could_only_deliver_out_of_order_is_named_once`,
`a_rewind_to_before_an_earlier_subscription_names_exactly_what_that_left_out`, `a_rewind_is_named_though_its_publisher_dies_before_saying_how_far_it_reaches`.

**Cost.** A new cause in every API, whose notice comes out of its place. Its range [was at first too wide](overtaken-names-too-much.md).

**Attacked by someone else:** 800 fresh worlds of the model, and a reading of every move of the cursor, found no message repeated or out of order. By reading, a notice can span delivered messages on a stream of one topic too, if that was dropped and taken up again over 16 times within the rewind.
