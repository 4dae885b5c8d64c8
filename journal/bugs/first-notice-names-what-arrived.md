# A subscription's first messages are named though they arrived, or come though they are older than it

Status: fixed

**How it showed.** A publisher died before it had said where a subscription began. Two messages that had arrived were not delivered. And a desk that was stopped for over a window
got messages from before its subscription, which had waited in its socket.

**Cause.** Without the publisher's word, or with one that erred early, the desk could not tell an old record from a new one, and went by heartbeats.

**Fix.** It goes by each record's stamp, which is true even of a recording.

**Tests.** `messages_that_arrived_are_delivered_though_no_heartbeat_has_listed_their_stream`, `what_waited_in_the_socket_from_before_a_subscription_is_not_delivered_when_that_has_left_the_window`.

**What is left is no bug.** A first notice may still reach back before the subscription. If the publisher has died, or has freed those messages, and none of them reached the desk, then nobody knows
when they were published. The notice must cover all that may have been owed.

**Attacked by someone else:** On real processes, twelve desks were stopped for over a window as they subscribed, and for six the publisher died meanwhile. None had a message from before its subscription. Whether a message that had arrived was named could not be seen.
