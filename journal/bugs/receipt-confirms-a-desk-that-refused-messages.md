# A receipt confirms a desk that refused half of the messages

Status: fixed

**Found by:** an outside test of the core, on real processes.

**How it showed.** The desk's `publishers_file` refused one of two subscribed topics. It got 10 of 20 messages, and was confirmed.

**Cause.** The outcome looked only at wanted streams, and a refused topic is not wanted.

**Fix.** A final outcome is lost if a subscribed topic is refused and has had messages.

**Test.** `a_desk_whose_list_refuses_messages_that_it_subscribed_to_is_lost`.

**Cost.** A refused `pub` exits with 3.
