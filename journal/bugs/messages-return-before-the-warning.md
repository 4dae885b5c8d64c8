# Messages come again from a publisher that was given up, before its unknown topics are called behind

Status: fixed

**Found by:** the random model (seed 12000497).

**How it showed.** After a cut of over a window, a publisher's messages came ahead of its first heartbeat. For up to 25 ms nothing warned of a topic that it had declared meanwhile.

**Cause.** The open notice for `>` stands in for `Behind` until the publisher is heard again. That its messages had come was noticed only at the next review.

**Fix.** It is noticed with the first of them.

**Test.** `messages_that_come_before_any_heartbeat_put_unnamed_topics_behind_at_once`.

**Attacked by someone else:** only by 42 random runs of real processes, with restarts, twins, cuts, delays and rewinds around each close. No late message came without `Behind`, but none was aimed at those 25 ms.
