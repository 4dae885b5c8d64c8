# A reused name's loss comes before the old topic's `Retired`

Status: fixed

**Found by:** an outside test of the core, on real processes.

**How it showed.** In a cut of 12 s a topic was retired and its name used again. One `Loss` named the messages of both topics, and then came `Retired`, so an application took a living topic off the screen.

**Cause.** The first heartbeat after the cut gave up what had expired, before the catalog had brought the retirement at which the notice is split.

**Fix.** If the publisher has retired topics, and catalog items are missing that may be older than the window's edge, heartbeats give nothing up until those have come. Known streams go on fetching meanwhile. The wait ends after 0.4 s and two round trips, since a gap may hold a stream for only half a second over the window.

**Test.** `the_loss_of_a_reused_names_messages_follows_the_old_topics_end`, `a_retirement_that_never_comes_holds_a_gap_for_half_a_second_at_most`.

**Cost.** Exact notices after a cut of over a window come a round trip and a heartbeat later. If the desk's requests are still lost when the wait ends, the old order can still occur.
