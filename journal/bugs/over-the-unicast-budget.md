# Desks without multicast lost messages that the budget had room for

Status: fixed

**How it showed.** Some thirty desks with only `peers` followed a feed of 2,200 small messages a second, and nearly half of all deliveries were lost (simulated, with a window of 0.5 s).

**Cause.** Each message was a datagram of its own, with one or two probes after it, and each was copied as it was, at 500 bytes of `unicast_budget`. That is six times what the messages came to. Desks that did not fit were left out.

**Fix.** Desks are taken on by the cheaper of two prices: that of copies, and that of the messages in full packets. What is left of the budget buys copies, for those who came first. The others are sent only heartbeats, and fetch the messages.

**Tests.** `some_thirty_desks_with_no_multicast_lose_nothing_of_a_light_feed`, in the simulator, and `desks_whose_copies_of_a_light_feed_do_not_fit_…`, in `scenarios/unicast.rs`.

**Cost.** Those that fetch wait for a heartbeat: their p50 is 50 ms, and the worst 93 ms (simulated, 38 subscribers). Where the messages themselves pass the budget, some desk must still be told `OverBudget`.
