# A dropped topic's last messages vanish with no notice

Status: fixed

**How it showed.** A desk dropped a topic while it lacked three messages, and then stopped for longer than the window. They were neither delivered nor named.
Nor were the 50 of a subscription that began and ended within a long cut.

**Cause.** The desk asked the publisher which message came first after the drop. For a moment that has left the window the answer errs early, which is safe for a start and not for an end.

**Fix.** It no longer asks. Every message has a stamp, so the stream runs on until a stamp, a heartbeat or the window shows that it has passed the drop (`subscriber/streams/bounds.rs`).
The bound is never earlier than 250 ms before the call, however loosely the publisher's clock is known.

**Tests.** `a_topic_dropped_by_a_desk_that_then_stops_for_a_window_has_all_that_it_was_owed_named`, `a_subscription_that_begins_and_ends_within_a_long_cut_has_all_that_it_was_owed_named`.

**Cost.** A desk that is behind may fetch one credit's worth beyond the drop, and throw it away.

**Attacked by someone else:** 480 mixes of rewind, drop, cut, pause, drift, crash, close and restart. What was owed was delivered or named from first to last.
