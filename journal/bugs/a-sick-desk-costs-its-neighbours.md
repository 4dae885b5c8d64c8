# One slow or cut desk makes its healthy neighbours lose messages

Status: partly fixed

**How it showed.** On real processes, behind a rack's uplink with 1.3 times the room that it needed, one desk was cut off for 2 s. Its 15 neighbours lost 1.4 to 1.9 million
messages, and never recovered. In the simulator, a desk with no fault lost messages in 59 of 160 narrow worlds.

**Causes.**

1. A lease had a floor that would beat the window, whatever the link had to spare. The link overflowed, and the neighbours got holes.
2. Those holes went into the same sweep as the backlog, where only the oldest cursor moves.
3. A sweep at the window's edge sent messages that heartbeats had already called lost.
4. Desks with small debts left the lanes for want of room, and so asked a full link for a second copy of the feed.
5. A small debt's first window doubled each round trip, up to 256 kB, with no regard for the queue.
6. After a long queue had drained, a backlog's lease grew by half each step, and overflowed it again. A burst could also pass for a longer path, whose delay was then tolerated.
7. Fewer desks than a quorum could not stop block time from falling until their link overflowed.
8. In a large crowd a fetch named only one hole, and a busy sweep kept turning to new holes. A small hole within another desk's large debt waited for all before it.

**Fix.** Loss outranks speed. A debt that comes of an absence is a backlog, with crowds and sweeps of its own. There is a floor only under delay that grew while next to nothing
was leased. When a healthy desk's holes grow old, backlogs wait and lanes are made cheap, at neighbouring publishers too. Only a backlog leaves the lanes for room. Nothing is sent
that has been called lost. The first window ends with the first late packet. A backlog begins at a quarter of the feed, and grows slowly once it has met congestion.
In a long queue it is cut deeply, or waits. Two desks are a quorum, and one can undo a fall in block time. A fetch may always name 24 holes, and small debts have cursors of their own.

**Tests.** `lineside-sim/tests/bystanders.rs`.

**Result.** Simulated, on 100 fresh seeds of each of `swarm --narrow --family harsh`, `held` and `site`, from 552000: a desk with no fault loses in 4 of the 300, 11,220 messages in all, and those links are 0.56 to 0.58 full.
In 35 more, a desk with a fault loses what could have been saved. On real processes, one run each, the rack above now waits 46 ms at most and loses nothing.

**Cost.** Wire format 4. A desk whose debt the spare room cannot pay now loses it, with notices, where it used to take its neighbours' room. Backlogs are slower: real desks with 55% of their cores in use were 2 s behind after a pause of 0.5 s.

**Left.** Each has a test in `bystanders.rs` or `strained.rs` that is expected to fail.

| Case | Test | Tried |
|---|---|---|
| Desks that start together on a narrow link freeze the others for up to 0.5 s | `desks_that_start_together_do_not_freeze_their_neighbours` | A smaller first burst, which helped |
| A desk that was away, whose debt is over half its hold and whose port or link is about half full, may never catch up. It stays at the window's edge, losing messages. A [skip to the present](a-hopeless-backlog-is-never-given-up.md) was built and undone | `racks_with_small_holds_and_full_ports_…`, `desks_whose_holds_could_save_them_leave_the_windows_edge_after_a_cut` | See below |
| Two or more desks with bad ports or slow applications keep everybody on long blocks: p99.9 is about 70 ms at 1% loss. One such desk can, if it takes itself for crowded out | `three_desks_with_bad_ports_do_not_slow_the_rest` | No: a desk cannot tell its own port from a link that it shares |

**Tried,** for the desks at the edge. On a port of its own, such a desk needs to leave the lanes, and shadows then bring it three times what it wants. On a shared link, leaving makes no room and wastes its hold. It cannot tell which it has.
Simulated, with five draws of each test's workload and 60 `held` worlds:

| | Shared link | `full-ports` | `held` |
|---|---|---|---|
| Messages lost as it is | 142,000 | 184,000 | 2.34 million |
| Never leave the lanes for room | 24,000 | Not run | 2.88 |
| Go back when the hold is half empty, the debt does not shrink, and the hold could turn that | 26,000 | 290,000 | 2.41 |
| The same, and leave only at 0.93 of the hold | 20,000 | 456,000 | 2.48 |
| Go back and stay, if the lease is still under a feed | 22,000 | 684,000 | 2.47 |

None was kept. Exact filtering by unicast was not built: on a shared link it would be a copy for each desk.

**Attacked by someone else:** 340 simulated racks with 15 kinds of fault, 200 narrow and harsh worlds and 50,000 small seeds. No notice was late and no gap silent. It found that copies gave way to nothing, that sick desks starved backlogs elsewhere, and that two desks were too few for a quorum. [The sum of the leases was bounded later](leases-fill-a-link-between-them.md).

**Since [the new recovery](../data-plane-status.md),** `desks_that_start_together_do_not_freeze_their_neighbours` and `three_desks_with_bad_ports_do_not_slow_the_rest` pass unchanged, and no longer count as expected failures.
