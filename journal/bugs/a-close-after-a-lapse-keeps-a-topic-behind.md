# A clean close after a lapse keeps a topic `Behind` for good

Status: fixed

**Found by:** an outside test of the core, on real processes.

**How it showed.** `pub --alive-within` closed while lapsed. Another, under a new default name or as a member of the feed, published the topic, which stayed `Behind`.

**Cause.** Only an epoch of the same name released such topics.

**Fix.** Any living publisher that has the topic releases it. Its own freshness counts from then on.

**Test.** `a_topic_that_closed_stale_is_current_once_a_publisher_of_another_name_has_it`.

**Cost.** While such topics remain, each epoch's catalog is held against them whenever it grows.
