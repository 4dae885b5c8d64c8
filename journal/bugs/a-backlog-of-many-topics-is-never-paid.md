# A backlog of many topics is never paid

Status: fixed

**Found by:** an outside test of streams, on real processes

**How it showed.** A stall of 1 s left a desk of 10,000 topics 0.45 s behind for good. A cut of 1 s at 40,000 lost 260,000 messages. 2,000 calls of `unsubscribe` took 13 s, in which 470,000 owed messages expired. With a `max_age`, a stall of 1 s left a quick application without a message for 5 s.

**Cause.** Work for each event or call went through all topics, or the whole queue. With that mended, two notices around each message still kept the desk of 40,000 topics behind.

**Fix.** [The queue](../the-queue.md) lists each place.

**Cost.** With thousands of topics near the limit, `Behind` may come up to 25 ms early. While over 2,048 are behind and the application has not caught up, only 1,000 a second are called current.

**Tests.** The three in `subscriber/costs.rs`, and `an_application_with_twice_the_feeds_speed_catches_up_on_very_many_quiet_topics`.
