# A twin, even a dead one, deletes keys and leaves the watch complete

Status: fixed

**How it showed.** A new version with one more topic was started just before the old was killed. When it closed a minute later, that topic's keys were deleted and the watch was complete. Two live twins with different topics did the same.

**Cause.** Whatever the followed life lacked was removed, whether or not that life was heard, or alone. With no stream left, its name dropped out of the roll call. The other twin's topics were never looked at.

**Fix.** Only a life that is heard alone removes topics, and after a twin it must have been so for 160 ms. A rival's topics are listed as streams that are not in step. No join begins from a silent life.

**Test.** `a_publisher_that_closes_leaves_its_keys_though_it_once_had_a_twin`, `a_watch_is_not_made_complete_by_a_twin_that_lacks_its_topic`, `a_watch_that_begins_among_twins_is_not_complete_without_the_elders_topics`,
`twins_that_are_lost_and_found_a_heartbeat_apart_delete_none_of_each_others_keys`.

**Cost.** After a twin falls silent, `Synced` comes 160 ms later.

**Attacked by someone else:** 400 fresh seeds of `storms`, whose twins die and close in either order, found nothing.
