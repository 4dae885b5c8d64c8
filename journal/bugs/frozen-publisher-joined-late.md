# A subscription just after its publisher's machine was frozen skips its first messages

Status: partly fixed

**How it showed.** On the fake clock, a publisher stood still for 300 ms with its clock, as a virtual machine can. A desk then subscribed to a second topic of a stream, and its first 30 messages were neither delivered nor named.
A stream's first topic lost only what was published within a round trip of the call.

**Cause.** The call is turned into the publisher's uptime by counting on from the last that was heard, and so came out 300 ms late. The next answer to a hello set the estimate right, up to a second later, but nothing looked at what had been skipped.
Starting a second topic by its messages' stamps had made it worse.

**Fix.** When an answer sets the estimate back, each subscription since it was made goes back to its call, as a rewind does (`Streams::begin_again`). What was skipped is delivered if order allows, and otherwise named as `Overtaken`.

**Test.** `nor_does_a_subscription_just_after_that_skip_its_first_messages_in_silence`.

**Cost.** `Overtaken` can come with no rewind. For a subscription from just before the freeze it may name messages from before the call.
If the publisher dies within that second, before it has answered, nothing shows the freeze, and only its open notice comes.

**Attacked by someone else:** 400 random worlds with one or two freezes at either end, loss and closes. Nothing was repeated or out of order, and three had a silent gap, each with a close. If the publisher *closes* before it has answered again,
the desk is told `Closed`, and what was skipped is never named: `nor_if_that_publisher_closes_before_it_has_answered_again` is expected to fail. A desk could hold `Closed` back until a hello sent after its latest subscription is answered. That has not been tried.
