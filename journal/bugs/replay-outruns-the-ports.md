# A desk with `peers` gets only 15 feeds of a replay

Status: fixed

**Found by:** a tester of the operator's tools, on real processes.

**How it showed.** Of 18 feeds it had 15, with no `Behind` while they ran. In one run with 24 it had no notice at all.

**Cause.** With its host's usual ports taken, a replay takes any. Desks were meant to hear of those from the others, but one with `peers` took no such word.

**Fix.** It does for a host of which it was given all the usual ports.

**Test.** `a_desk_with_peers_has_all_of_a_replay_that_has_more_feeds_than_ports`.

**Cost.** Such a desk now also follows a publisher there that was given other `unicast_ports`.

**Attacked by someone else:** On real processes a desk with only `peers` got all 900 messages of 30 feeds, at each of three speeds.
