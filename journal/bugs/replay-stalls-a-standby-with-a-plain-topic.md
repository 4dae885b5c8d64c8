# A standby that shares a plain topic with a dead publisher replays as stale for good

Status: fixed

**Found by:** a tester of the fixes, on real processes.

**How it showed.** Two publishers kept one topic of state and shared a plain one, and one was killed. The other's state stayed fresh in the recording, but in the replay it was `Stale` from then on, and `get` gave 1: 2 runs of 2. It errs on the safe side.

**Cause.** `Behind` on a plain topic puts every actor with that topic in doubt, and a doubt stalls the whole actor, with its state.

**Fix.** `Behind` is of a topic, whoever publishes it. So where the actor keeps state, a stand-in that has only that topic stalls for it. To stop playing such notices would have been shorter, but late messages would then pass for current.

**Test.** `replayed_state_stays_fresh_while_a_plain_topic_of_its_publisher_is_behind`, and `a_replayed_plain_topic_falls_behind_and_recovers_though_its_publisher_keeps_state`.

**Cost.** Desks see a further publisher for each such topic. There are at most 16, and after that the actor stalls as before.

**Attacked by someone else:** not yet
