# A subscription just after its publisher's machine was frozen skips its first messages

Status: fixed

**How it showed.** On the fake clock, a publisher stood still for 300 ms with its clock, as a virtual machine can. A desk then subscribed to a second topic of a stream, and its first 30 messages were neither delivered nor named.
A stream's first topic lost only what was published within a round trip of the call.

**Cause.** The call is turned into the publisher's uptime by counting on from the last that was heard, and so came out 300 ms late. The next answer to a hello set the estimate right, up to a second later, but nothing looked at what had been skipped.
Starting a second topic by its messages' stamps had made it worse.

**Fix.** When an answer sets the estimate back, each subscription since it was made goes back to its call, as a rewind does (`Streams::begin_again`). What was skipped is delivered if order allows, and otherwise named as `Overtaken`.

A publisher that closed or died before that answer still left a silent gap. So `Closed` now waits until an answer, or a heartbeat that is on time, has come since the latest subscription.
A heartbeat that is some 50 ms late brings the hello forward. If the publisher ends without answering, the desk takes the delay for a freeze, and goes back all the same.

**Tests.** `nor_does_a_subscription_just_after_that_skip_its_first_messages_in_silence` and the two after it.

**Cost.** `Overtaken` can come with no rewind. For a subscription from just before the freeze it may name messages from before the call.
A desk that subscribes behind a long queue and gets no answer before the publisher ends, may begin early by that queue's delay. The notices can then name all that the stream had passed over in the window.
`Closed` can come a round trip later. A freeze of under 50 ms, or one that no heartbeat follows, still goes unseen if the publisher dies before its next answer, and only its open notice comes.
