# A standby that shares a plain topic with a dead publisher replays as stale for good

Status: open

**Found by:** a tester of the fixes, on real processes.

**How it showed.** Two publishers kept one topic of state and shared a plain one, and one was killed. The other's state stayed fresh in the recording, but in the replay it was `Stale` from then on, and `get` gave 1: 2 runs of 2. It errs on the safe side.

**Cause.** `Behind` on a plain topic puts every actor with that topic in doubt, and a doubt stalls the whole actor, with its state.

**Fix.** None was tried. The line does not say whose fault it was, and an actor cannot stall one stream alone.

**Test.** `nor_if_it_also_has_the_plain_topic_that_is_behind`, expected to fail. It replays a fixed file on the real clock.

**Cost.** None.

**Attacked by someone else:** not yet
