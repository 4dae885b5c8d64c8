# Desks without multicast lose messages though the bare messages would fit the budget

Status: open

**Found by:** the swarm (`--promises-only`, seeds 47000006001177, 47000003006277, 47000004013707, 47000006007446, 47000002006410 and 48000004009487), in the simulator.

**How it shows.** In the first, 32 desks have no multicast, and their messages need seven tenths of `unicast_budget`. Two are told `OverBudget`, `Silent` and `Behind`, get open notices, and have nothing more. Every draw does so.
In the others, desks without multicast lose hundreds of messages or more, with notices, as a load begins or a process restarts.

**Cause.** A desk that fetches is priced at 1.25 times its records, and desks are let go beyond nine tenths of the budget. The swarm demands service whenever the bare messages fit. That explains the first. The others were not traced, and may be other bugs.

**Tried.** Nothing yet.

**Test.** `desks_without_multicast_are_all_served_if_their_messages_fit_the_budget` and `and_lose_nothing_when_a_publisher_restarts_several_times_under_load` in `lineside-sim/tests/swarm.rs` are expected to fail.
