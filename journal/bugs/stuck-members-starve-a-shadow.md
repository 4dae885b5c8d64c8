# Desks behind a tunnel freeze a healthy desk that shares their shadow

Status: open

**How it shows.** In the workload of seed 555000158943, a desk with no tunnel waits over 200 ms for a lost packet in 12 draws of 400 (simulated, 46 desks). In one it is killed still lacking it. The judge is right.

**Cause.** It shares a shadow with desks that have yet to find their tunnel. They slow the shadow, and ask for the same old holes in every fetch. Each such fetch pulls the sweep back to the oldest hole, and each of the healthy desk's own sends its hole to the end of the queue. It ends when they find the tunnel.

**Tried.** On a shadow, a small hole kept its cursor and its turn, whoever asked again. The 12 draws fell to 1. But `a_lossy_path_that_becomes_longer_is_not_taken_for_a_full_queue` then lost 4 messages in one draw, perhaps because the oldest hole no longer went first. Loss outranks speed, so that was undone. Next to try: the same, with the oldest hole given every other packet.

**Test.** `a_member_that_asks_for_the_same_for_ever_does_not_keep_another_from_its_turn` in `publisher/catch_up/sweep.rs`, and `desks_that_start_beside_a_tunnel_…` in the simulator. Both are expected to fail.
