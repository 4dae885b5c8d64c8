# A tunnel is found seconds late, or never, if the path also loses packets

Status: fixed

**How it showed.** With a fifth of round trips lost, or just after congestion, desks behind a tunnel lost hundreds of messages. With a third lost, the tunnel was never found.

**Cause.** Each lost probe took back some of the evidence, and whenever none was left the wait for the next doubled, up to 8 s.

**Fix.** Only a long filler, which shows that nothing is wrong, puts off the next probe. A lost one is soon repeated, and once a short filler has come alone they go three at a time. It still asks for more evidence, since a full queue loses probes too, but never for more than 32 short fillers running. Once the tunnel is found, the lease starts afresh: its losses had been taken for congestion.

**Test.** In `scenarios/unicast.rs`, `a_small_mtu_is_found_soon_after_a_desks_requests_get_through_again` and `a_small_mtu_is_found_though_half_the_round_trips_are_lost`. In the simulator, the two `a_tunnel_is_found_though_…` and `a_small_mtu_is_found_in_time_through_loss`.

**Cost.** A desk that is stuck behind a full link probes each publisher every 3 s or so, where it had slowed to every 8 s.

**And through reordering.** In about 1 draw of 40 (simulated), a tunnel that also reordered packets still kept a topic behind for over a second. Late fillers count as lost, so all 32 were needed, three at a time.
Now the first probe goes after 100 ms and not 200, and bursts grow with the evidence, to eight. The test is `a_tunnel_that_also_loses_and_reorders_…`. A desk whose holes stand for 100 ms for any reason draws 2.7 kB of fillers, once a second at most.

**And by bad luck.** In about 1 draw of 2,000 several probes running were lost, and the waits between them added up to a second. Or one straggler passed for a queue, which put off the first probe by 400 ms.
Now the third to sixth tries go in pairs, and a queue must show in two steps. Draws 434 and 990 of that test showed them, once the record's header had changed.

**Left.** About 1 draw in 2,000 is still behind for over a second *after* the tunnel is found, so any change to the bytes on the wire can turn that test red. With a `held_bytes` of 64 KiB, 1 draw of 1,200 was still behind for 1.02 s (simulated). It found the tunnel in 0.4 s, and then its lease stayed at 100 kB a second, since fragments double a path's loss. `so_it_does_with_the_smallest_hold` looks for such a draw, and is expected to fail. It once pinned one, which came to pass by luck, while 2 others of 1,000 failed (afc881f2).

**Attacked by someone else:** Only at 1% loss, on real processes. Nothing was lost in `tunnel`, which passed, or in `start-beside-a-tunnel` ([runs](../outside-runs.md)).

**Since mended.** `so_it_does_with_the_smallest_hold` passes all 8,000 draws, as `a_lossy_tunnel_costs_under_a_second_with_the_smallest_hold` ([how](random-loss-slows-catch-up.md)).
