# `record` stops before a feed's last changes, and gives 0

Status: fixed

**Found by:** an outside test of the tools, as a lead that did not repeat: 39,760 of 40,000 changes. `outside/finds/tools/record-on-starved-cores` reproduces it.

**How it showed.** Real processes on one core: two members made 40,000 changes on 500 topics and retired them, and the recorder was stopped at once. It lacked from 21 to 10,021 of the last changes and gave 0, in 7 of about 45 runs.

**Cause.** A stopping command goes on while its lag is older than the stop. A member's changes count only through the feed's lag, which has none for a topic that a member has ended. So changes that had arrived and waited behind a long batch counted for nothing.

**Fix.** The lag of `sub`, `record` and `watch` at a stop includes the age of the oldest event that waits, of any kind.
Wrong guess: that the changes had yet to arrive. A test with a cut in place of a busy recorder passed without the fix.

**Test.** `a_recorder_that_is_stopping_waits_for_the_changes_of_a_topic_that_its_feed_has_retired`.
