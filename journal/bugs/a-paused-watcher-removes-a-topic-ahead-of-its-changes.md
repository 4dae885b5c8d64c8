# A paused watcher removes a feed's topic ahead of its changes

Status: fixed

**Found by:** the members' random worlds with long leases, in seed 12,000,269 at 5c8418b4.

**How it showed.** After a pause of 3 s, a topic with no keys was `Removed`, and then shown again, stale, at an earlier number than its retirement (simulated).

**Cause.** Such a topic goes once its cursor is 250 ms past the last review that found it declared. After a pause, that review is from long before the retirement.

**Fix.** The time counts from the first review that finds it missing.

**Test.** `a_watcher_that_wakes_from_a_pause_removes_no_topic_ahead_of_its_changes`. It replays that seed, so a change to the protocol may stop it from reaching the case.

**Cost.** Such a topic is removed one review later.
