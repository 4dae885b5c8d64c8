# One desk's tunnel can have everybody's long packets split for good

Status: open

**How it shows.** The lab's `tunnel`, on FRR, failed in two runs of two. One desk of three is behind the tunnel, and its copies fit the budget, yet `splits_multicast` rose within a second of its MTU being found, and stayed. Nothing was lost.

**Cause,** by reading. Emulated routers hold packets up by tens of milliseconds, so the desk looks congested. Its holes are old, because of the tunnel, so it is given right of way. That makes copies give way, its own among them,
and the multicast is split instead. The mark is cleared only while a desk is on copies (`publisher/unicast/roster.rs`).

**Tried.** A fake-clock test with a delay that wanders between 0 and 40 ms did not show it in eight draws, so no fix was made. Copies could be spared for the 2 s after a tunnel is met.

**Test.** None but that case of the lab.

**Since then,** the simulator has shown it too, and there it is [mended](one-tunnel-splits-everybodys-packets.md). The routed case has not been run again.
