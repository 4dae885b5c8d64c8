# A replay from the middle of a life's load stays stale for good

Status: fixed

**Found by:** a tester who attacked [an earlier fix](record-drops-a-lifes-first-changes.md), on real processes.

**How it showed.** `get` failed for good on the training bus, 3 times of 3. That fix caused it.

**Cause.** An `early` line that could not be played still put its topic in doubt, and `Current` ends the doubts only of declared topics.

**Fix.** Only a change that is played does so.

**Test.** `a_replay_from_the_middle_of_a_load_does_not_stay_behind`.

**Cost.** None.

**Attacked by someone else:** On real processes, ten random recordings with restarts and cuts were each replayed between five random pairs of moments, and none stayed stale. The moments were not aimed at a load.
