# A failover to a standby replays with the standby stale for good

Status: fixed

**Found by:** a tester of the operator's tools, on real processes.

**How it showed.** Two publishers kept one topic, and one was killed. The other stayed fresh in the recording, but in the replay it was `Stale` from then on, and `get` gave 1: 3 runs of 3.

**Cause.** `Behind` is of a topic, and it put every actor with that topic in doubt.

**Fix.** Once an actor has a topic's whole state, it goes by the lines of its own stream alone. One real run then matched the file.

**Test.** `a_standbys_state_ends_live_in_a_replay_though_the_recorder_stayed_behind_on_its_topic`.

**Cost.** None. A plain topic has no such lines, so all of its publishers still fall behind together.

**Attacked by someone else:** The first case matched the file in one real run. But if the standby also shares a plain topic with the dead publisher, its state is still stale for good, since a doubt stalls the whole actor: 2 real runs of 2, and not without that topic.
