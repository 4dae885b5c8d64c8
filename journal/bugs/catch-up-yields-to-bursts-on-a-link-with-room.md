# Catch-up yields to bursts on a link that has room, and its backlog expires

Status: partly fixed

**Found by:** the swarm of narrow worlds, in the simulator.

[A floor for catch-up](../a-floor-for-catch-up.md) has how it showed, the cause, the fix, its test and its cost. Some draws still lose a few hundred messages, so `a_site_behind_a_short_queue_gets_over_a_cut_of_its_publishers` is still expected to fail.
