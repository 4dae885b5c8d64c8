# `replay --onto` turns a gap into none, and a crash into a clean close

Status: fixed

**How it showed.** A recording of message 1, a loss of 2 to 9, and message 10 reached a desk as messages 1 and 2. A crash reached it as `Closed`. So a rehearsal showed a sound picture where the real desks had been told to distrust theirs.

**Cause.** Notices were only passed on as messages, on `replay.notice`.

**Fix.** The publisher that plays an epoch skips as many numbers as were lost (`Window::skip`), and ends without a word unless the recording has its `Closed`. The calls for that are hidden from the API (`publisher/staging.rs`).

**Test.** `a_replay_onto_a_bus_does_not_turn_a_gap_into_none` and `a_replay_onto_a_bus_loses_what_was_lost_and_crashes_where_its_publisher_did`.

**Cost.** Before either fault the replay waits until the last message is half a second old, so that desks can fetch it.

**Attacked by someone else:** Two gaps, the second of nearly a million messages and just before a clean close, reached a desk as recorded.
