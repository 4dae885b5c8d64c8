# A watcher of a light feed still gets one change for each frame

Status: fixed

**Found by:** a tester of [the first fix](one-message-for-each-frame.md), on real processes.

**How it showed.** With frames of 100 ms and 20 changes a second, it fell behind for good.

**Cause.** The one round that should try two changes found only one, since a watcher reads little and seldom.

**Fix.** It tries until it has had two, and reads on for the second.

**Test.** `it_tries_two_messages_until_two_are_there`.
