# Where packets are few, a path's own delay passes for a queue

Status: partly fixed

**Found by:** the swarm (seeds 33021058, 71000002027825 and 1071000003016030), in the simulator.

**How it showed.** Desks with no fault, on wide links, cut their leases to between 0.4 and 40 kB a second and lost messages, with notices. Most had no multicast, and so had to fetch everything.

**Causes.**

1. Only rises in the lanes' delay taught a path's jitter. A thin feed has few, though the pieces of one large message had overtaken each other by 40 ms.
2. A desk that started while its path was long had one Replay in a moment when it was short. The lanes had seen no jump, so the difference was a queue for as long as it lasted.
3. Unsteady heartbeats of an idle feed made a desk vote that it was strained. It was then never given copies, and the load began on a bus that called itself full.

**Fix.** A packet that is overtaken by over 6 ms counts as a jump and a fall. So does the lanes' delay count as a jump when another channel uncovers it. The delay of a feed that sends nothing is no vote.

**Test.** In `lineside-sim/tests/swarm.rs`, in that order: `nor_is_one_on_which_a_thin_feeds_packets_overtake_each_other`, `nor_is_a_path_that_was_shorter_for_one_replay` and `unsteady_heartbeats_of_an_idle_feed_do_not_keep_desks_from_their_copies`.
Each workload fails with only its own part of the fix taken out, in 1, 32 and 22 draws of 41, and in none with it.

**Result.** Simulated, on 25,232 fresh small worlds with reordering or a changing delay, each with one host that has no multicast: 18 failed before and 6 after. 33021058 fails no draw of 400, and failed 2.
[What is left](a-lease-climbs-too-slowly-for-a-short-window.md) includes 1071000003016030 with its own window of 0.5 s. The test gives it 3 s.

**Cost.** On a path that reorders, a real queue of up to 125 ms may show only by its losses for some seconds. None of this was measured on real links.

**Attacked by someone else:** not yet
