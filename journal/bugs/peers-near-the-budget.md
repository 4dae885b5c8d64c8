# Desks without multicast lose messages though the bare messages would fit the budget

Status: partly fixed

**Found by:** the swarm (`--promises-only`, seeds 47000006001177, 47000003006277, 47000004013707, 47000006007446, 47000002006410 and 48000004009487), in the simulator.

**How it showed.** In the first, 32 desks have no multicast, and their messages need seven tenths of `unicast_budget`. Two are told `OverBudget`, and have nothing more. In the third, one of fifteen is, though their messages need under half.

**Cause.** A desk that fetches was priced for all that is on its lanes, though it fetches only what it wants. That price had room to gain on the feed, and a tenth of the budget was then kept back for the same. And a desk that had been let go was taken on again only within three quarters.

**Fix.** The price is that of the streams that the desk wants. Desks are served while what keeps up with those fits nine tenths of the budget, and a place is lost or won back after 150 ms. Simulated with 32 desks, for two sizes of message and two windows, none now loses anything with bare messages up to 70% of the budget, where that was 60%. The third seed fails no draw of 30, where it failed 21.

**Test.** `desks_without_multicast_are_all_served_if_their_messages_fit_the_budget` and `desks_without_multicast_are_all_served_though_their_whole_lanes_would_not_fit_the_budget`, in `lineside-sim/tests/swarm.rs`.

**Cost.** With the budget full, backlogs have less room: desks that are served were up to 150 ms late at the median, where they were 60. The last of them may be told `OverBudget` and `Unicast` by turns.

**Left.** Headers and room to gain still take a quarter of the budget. In the second seed a publisher crashes half a second after it restarts, while its desks, which took 250 ms to find it, are still paying that debt within the budget: `desks_without_multicast_lose_nothing_when_a_publisher_restarts_several_times_under_load` is expected to fail.
In the fourth, desks crash while they are 180 ms late. In the fifth, sockets of 64 KiB overflow at each tick beside slow desks, and the sixth has [a hold that is under a round trip](a-hold-under-a-round-trip.md). Seed 71000002024843, with bursts and a window of 1 s, is like the first, and still loses. Nothing was tried for those.

**Attacked by someone else:** Real processes, on cores that other work filled: eight desks, 1,000 messages a second, 1% loss. At 70% of the budget they lost 4,800 to 53,000 messages in four runs of four, in three of them all falling behind together, with the budget often half unused; so did the build before the fix. At 60% two runs of five lost, and at 30% or less, on copies, none of four. Idle cores were not tried.
