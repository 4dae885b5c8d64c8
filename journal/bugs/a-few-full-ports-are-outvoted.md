# A few desks with full ports freeze while blocks shorten after a new load

Status: fixed

**Found by:** large world 515, simulated at full size.

**How it showed.** Five depots among 596 hosts were offered 1.2 times what their ports could carry. With no fault, 24 of their desks froze, for up to 1.1 s.

**Cause.** Only a quorum of one host in a hundred could stop blocks from shortening after a new load.

**Fix.** Strain that begins on two hosts during that fall undoes it (`publisher/live/block_time.rs`). In world 515, one desk then froze, for 0.59 s.

**Test.** `two_hosts_among_hundreds_can_stop_blocks_from_shortening`: simulated, p99.9 was 0.3 to 1.4 s in six draws, and is 26 to 160 ms.
`two_hosts_with_nearly_full_ports_do_not_freeze_under_a_new_load` is expected to fail. A desk cannot speak until its port has a queue, and it pays the short overflow slowly.

**Tried.** The other desks' repairs take a fifth of those ports. Sending them by unicast, wherever a minority of a lane's listeners fill their links, cut the freeze from 0.2 to 1.2 s to 0.1 to 0.34 s in ten simulated draws.
But the others may be behind the same link, and there it lost 10,591 messages in one draw of ten that had lost none. It was not kept. A desk would have to show that its own path has had no queue.

**Cost.** Two sick desks whose strain comes and goes can now keep a large bus on long blocks after a new load. Before, that took one in a hundred.

**Since [the new recovery](../data-plane-status.md),** `two_hosts_with_nearly_full_ports_do_not_freeze_under_a_new_load` passes unchanged, and no longer counts as an expected failure.
