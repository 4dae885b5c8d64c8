# Where packets are few, a path's own delay passes for a queue

Status: fixed

**Found by:** the swarm (seeds 33021058, 71000002027825 and 1071000003016030), in the simulator.

**How it showed.** Desks with no fault, on wide links, cut their leases to between 0.4 and 40 kB a second and lost messages, with notices. Most had no multicast, and so had to fetch everything.

**Causes.**

1. Only rises in the lanes' delay taught a path's jitter. A thin feed has few, though the pieces of one large message had overtaken each other by 40 ms.
2. A desk that started while its path was long had one Replay in a moment when it was short. The lanes had seen no jump, so the difference was a queue for as long as it lasted.
3. Unsteady heartbeats of an idle feed made a desk vote that it was strained. It was then never given copies, and the load began on a bus that called itself full.

**Fix.** The lanes' delay counts as a jump when another channel uncovers it, and the delay of a feed that sends nothing is no vote. The first cause is open.

**Tried.** A packet that was overtaken by over 6 ms counted as a jump and a fall. That mended 33021058, in 400 draws of 400, and was undone:
on real processes, behind a narrow link that also reorders, a real queue went unseen. Healthy desks were three times as late, and desks that had been cut off lost more.

**Test.** In `lineside-sim/tests/swarm.rs`, `a_path_that_was_shorter_for_one_replay_is_no_queue` and `unsteady_heartbeats_of_an_idle_feed_do_not_keep_desks_from_their_copies`.
Without its own part of the fix, each workload fails over half of 41 draws, and with it none. `a_thin_feed_loses_no_large_message_on_a_path_that_reorders` is expected to fail: 33021058 fails 2 draws of 400.

**Result.** Simulated, on 25,232 fresh small worlds with reordering or a changing delay, each with one host that has no multicast: 18 failed before, and 6 with all three parts.
[What is left](a-lease-climbs-too-slowly-for-a-short-window.md) includes 1071000003016030 with its own window of 0.5 s. The test gives it 3 s.

**Cost.** Without the idle feed's vote, seed 73000000041581 loses what could have been saved in 13 draws of 30, where it did in 2. Its switch forgets just as the feeds begin, its delay steps, and its window is 0.5 s.
Of 2,190 fresh worlds with such faults, the same two failed with and without. None of this was measured on real links.

**Attacked by someone else:** on real processes, which undid the first part. Behind a narrow link that held a tenth of its packets up by 80 ms, the first part made healthy neighbours of a backlog 0.7 to 1.1 s late at p99.9, where they had been 0.3 to 0.4 s (3 real pairs of runs). An idle feed that began on a full link, beside desks with `peers`, cost no message (one run).

**Since [the new recovery](../data-plane-status.md),** `a_thin_feed_loses_no_large_message_on_a_path_that_reorders` passes unchanged, and no longer counts as an expected failure.
