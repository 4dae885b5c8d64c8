# Desks that catch up behind a link with little room fill it between them, and their neighbours lose messages

Status: fixed

**Found by:** hand-made racks, in the simulator.

**How it showed.** Simulated, with 12 desks behind an uplink that has 1.3 times the room that four feeds need, at 1% loss. Eight desks with no fault lost 9,000 to 10,000 messages when the other four were cut off for a second
each, in turn. They lost thousands when those were in a crash loop, and 6,000 to 19,000 with no fault at all if the queue held 16 KiB.

**Causes.** Live data takes three quarters of such a link. Counted by kind of packet, this took the rest, and more:

1. Every floor was for one desk and one feed: 16 kB a second, an eighth of the feed, a quarter on a clear path, and half to begin with. Their sum grew with the audience.
2. Any growth of delay while little was leased passed for a swing, and set a floor of twice the feed.
3. Desks with holes that would not shrink probed for a small MTU. The fillers took 5 to 10% of the link.
4. Loss in the first moments of an overflow was reported as chance. Lanes then had parity for it, and shadows as much parity as data.
5. A desk that started behind a full queue took that for the length of its path, and its losses for chance. It also asked for packets from before it had joined.
6. On a thin feed a queue of 11 ms passed for none, which is most of a short one.

**Fix.** On a path that has been congested, or while the bus is strained, all leases begin at one *allowance* of a few percent of the feed, and are cut as far. The publisher divides it among those who ask, and spaces their packets.
A swing must be of 50 ms, with no heavy loss. A queue puts probes off, and loss in one is not reported. A new desk on a strained bus takes loss for congestion for a second. Long blocks have parity unasked only if somebody is likely to need it.
A lease goes back quickly to what its path last took, and slowly beyond. Backlogs that saw a queue used to be held by the publisher too. That no longer changed anything, and is gone.

**Tests.** In `lineside-sim/tests/bystanders.rs`: `desks_that_are_cut_off_in_turn_cost_a_rack_with_little_room_nothing`, `desks_in_a_crash_loop_cost_their_rack_nothing` and
`a_rack_with_little_room_and_a_short_queue_loses_nothing_without_a_fault`.

**Cost.** Wire format 5. While the bus is strained, a backlog on a wide path takes about half a second longer to reach full speed.

**Attacked by someone else:** Real processes, once each. Healthy desks lost nothing with a short queue, cuts in turn or a crash loop. In the last two their p99.9 was 65 ms, and they waited up to 200 ([runs](../outside-runs.md)).
