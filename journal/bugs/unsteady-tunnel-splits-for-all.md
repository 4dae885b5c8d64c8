# One desk's tunnel can have everybody's long packets split for good

Status: fixed

**How it shows.** The lab's `tunnel`, on FRR, failed in two runs of two. One desk of three is behind the tunnel, and its copies fit the budget, yet `splits_multicast` rose within a second of its MTU being found, and stayed. Nothing was lost.

**Cause,** by reading. Emulated routers hold packets up by tens of milliseconds, so the desk looks congested. Its holes are old, because of the tunnel, so it is given right of way. That makes copies give way, its own among them,
and the multicast is split instead. The mark is cleared only while a desk is on copies (`publisher/unicast/roster.rs`).

**Fix.** The simulator showed it too, and [the mend is there](one-tunnel-splits-everybodys-packets.md). Sparing the copies for 2 s after a tunnel is met also cured it, but `a_desk_whose_port_drops_long_packets_costs_its_rack_nothing` then failed.

**Test.** `nor_does_a_tunnel_whose_delay_swings`, of whose eight draws two failed before. The routed case has not been run again.

**Attacked by someone else:** Real processes, one run with a tunnel that was 20 ms longer for 40 in every 110, and reordered. The desk stayed on copies, and nothing was lost.
