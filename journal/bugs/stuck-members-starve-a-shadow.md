# Desks behind a tunnel freeze a healthy desk that shares their shadow

Status: partly fixed

**How it shows.** In the workload of seed 555000158943, a desk with no tunnel waits over 200 ms for a lost packet in 12 draws of 400 (simulated, 46 desks). In one it is killed still lacking it. The judge is right.

**Cause.** It shares a shadow with desks that have yet to find their tunnel. They slow the shadow, and ask for the same old holes in every fetch. Each such fetch pulls the sweep back to the oldest hole, and each of the healthy desk's own sends its hole to the end of the queue. It ends when they find the tunnel.

**Fix.** A small hole keeps its cursor and its turn, whoever asks again. A desk whose debt has grown to a quarter of a second of the feed *lags*, and has sweeps and a pace apart from those who lack little.

**Test.** `a_member_that_asks_for_the_same_for_ever_does_not_keep_another_from_its_turn` in `publisher/catch_up/sweep.rs`.

**Left.** Some draws of that workload still freeze a desk for over 50 ms: `desks_that_start_beside_a_tunnel_…` in the simulator is expected to fail.

**Attacked by someone else:** Real processes, in one run of `start-beside-a-tunnel`. Nothing was lost, but healthy desks had a p99.9 of 74 ms, and waited up to 104 ([runs](../outside-runs.md)).
