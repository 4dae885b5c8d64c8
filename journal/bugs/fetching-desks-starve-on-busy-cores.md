# Desks without multicast that must fetch lose most of their messages on a busy host

Status: fixed

**Found by:** an attack on [the fix for the budget](peers-near-the-budget.md), on real processes whose cores were full. It is older than that fix.

**How it shows.** Eight desks with `peers`, whose messages need 70% of `unicast_budget`, fell 10 s behind and lost up to 53,000 of 220,000, with notices, in 4 runs of 4. Half of the budget was unused. On copies they lost nothing.
Simulated, if the desks and their publisher keep stopping for 12 to 20 ms, they lose half of their messages. Without those stops they lose none.

**Cause.** A step's delay is that of its slowest channel. Such a desk hears nothing on the lanes' channel but heartbeats, at most one in a step. If that one had waited for a core, the step showed a queue,
however promptly the replays after it came. Each such step cut the lease, and the budget left it little to gain with between cuts.

**Fix.** Copies wait in no queue that replays do not. So at a desk without multicast, a later replay that is quicker takes the place of a copy's sample (`subscriber/catch_up/congestion.rs`).

**Test.** `desks_that_live_on_their_leases_lose_nothing_though_they_keep_waiting_for_a_core`.

**Result.** Simulated, at 9,000 to 12,000 messages a second, 11 fresh draws of 12 lost 230,000 messages or more, and none loses any now. Real, eight desks at 12,000 a second on four cores with ten other busy threads, one run each:
49,000 were lost before, and none after.

**Cost.** None was seen.

**Left.** In that real run the desks were still up to 4.8 s late. A step in which every packet had waited for a core still passes for a queue. So, simulated, two desks that each fetch 48,000 messages a second still lose a quarter:
`desks_without_multicast_lose_nothing_though_each_wait_for_a_core_leaves_over_a_batch_to_read` is expected to fail. The library discounts a wait that began with empty sockets, and the simulator does not, so real desks may do better.

**Attacked by someone else:** Desks without multicast behind a narrow link, with a cut, and with one class or two: 64 simulated draws and two real runs, before and after. They lost about as much as before, and wide desks elsewhere nothing new. Busy cores were not tried.

**Since [the new recovery](../data-plane-status.md),** `desks_without_multicast_lose_nothing_though_each_wait_for_a_core_leaves_over_a_batch_to_read` passes unchanged, and no longer counts as an expected failure.
