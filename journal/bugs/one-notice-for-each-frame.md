# A screen that draws after each batch gets one notice for each frame

Status: fixed

**Found by:** a tester of [the first fix](one-message-for-each-frame.md), on real processes.

**How it showed.** With 2,000 topics, a publisher's pause of half a second froze it for over a minute.

**Cause.** On a light feed its batches had room for one event. Notices counted against that, and a batch of notices alone never made it grow.

**Fix.** Notices at the front of a batch are not counted.

**Test.** `one_that_gets_a_message_for_each_frame_does_not_get_a_notice_for_each`.
