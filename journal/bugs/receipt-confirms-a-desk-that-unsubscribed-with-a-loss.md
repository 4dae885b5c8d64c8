# A receipt confirms a desk that dropped a topic with a loss

Status: fixed

**Found by:** an outside test of the core, on real processes.

**How it showed.** A desk unsubscribed from one of two topics during a cut. It had an open `Loss`, lacked 100 messages, and was confirmed. A `Loss` that a rewind brought while the publisher lingered was also left out.

**Cause.** The notice for `Unsubscribed` did not mark the epoch as having lost messages. A loss after the final report waited for the next regular hello.

**Fix.** It does. A first loss is reported at once after a close, and ends a calm desk's pause between reports before that.

**Test.** `a_desk_that_drops_one_topic_with_a_notice_is_lost`, `a_loss_that_a_rewind_brings_while_the_publisher_lingers_is_counted`.

**Cost.** `pub` exits with 3 if any desk has unsubscribed from its topic while behind.
