# A watch is complete and fresh, and lacks a topic that its publisher has had for seconds

Status: fixed

**How it showed.** A desk stopped polling, and a box declared a topic and blocked a line. After 5 s `status` said complete, fresh and no lag, with no key. A watch begun after the pause was told `Synced` before anything was read.

**Cause.** Freshness was taken only from the streams that were known. Nothing asked how old the list of topics was.

**Fix.** Each review notes a time at which the publishers that are heard had no other topics, or, if there are none, how far the desk has read. Its age counts in `is_fresh` and `lag`.
A watch does not become complete until that time is fresh, or later than the watch itself, so a desk that is always slow is still told `Synced`.

**Test.** `a_watch_that_has_no_stream_yet_is_not_fresh_while_its_desk_is_not_reading`, `a_watch_that_is_begun_after_a_pause_is_not_synced_before_the_desk_has_read`, `a_watch_that_expects_nobody_is_not_fresh_or_newly_synced_while_its_desk_is_not_reading`.

**Cost.** When any publisher of state falls silent, no watch is fresh from 250 ms until that is known, at 400 ms.

**Attacked by someone else:** In 150 random fake-clock scenes, with pauses, cuts, deaf publishers, new topics, slow screens and watches begun again, no complete and fresh watch lacked a key that was 300 ms old.
