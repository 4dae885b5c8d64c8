# Behind a link with 1.3 times the room that it needs, desks with no fault still lose messages

Status: open

**How it shows.** Simulated, with 12 desks behind one uplink, four publishers and 1% loss. The figures are what eight desks with no fault lose in 22 s, with notices, in each of three draws.

| Case | Lost | Test in `lineside-sim/tests/bystanders.rs`, expected to fail |
|---|---|---|
| The other four lose multicast for 12 s. The queue holds 16 KiB | 60,000 to 90,000 | `several_desks_that_lose_multicast_cost_a_rack_with_little_room_nothing` |
| The other four are cut off for a second each, in turn. The queue holds 48 KiB | 9,000 to 10,000 | `desks_that_are_cut_off_in_turn_cost_a_rack_with_little_room_nothing` |
| No fault at all. The queue holds 16 KiB, and the window is 3 s | 6,000 to 19,000. With a window of 10 s, one draw of three loses | `a_rack_with_little_room_and_a_short_queue_loses_nothing_without_a_fault` |

Of 101 random worlds with sick desks in a rack that has 1.3 to 3 times the room, their neighbours lost messages in 5: four at 1.3 times, and one at 1.5. They were over 250 ms late in 54, often only as the feeds started.
On an uplink that is 0.56 full, desks with no fault lose 744 messages in narrow world 8800012 of the swarm, and 61,449 in that of the family `held`.

**Cause.** The cheapest lanes and their parity take nine tenths of such a link. In the first two cases, catching up then offers it 0.2 to 2 times its speed for as long as the feeds run, so it never stops overflowing.
The sum of all leases behind one link is not yet bounded by its spare room. Why they do not fall further was not traced.

**Tried.** A smallest lease of 3 kB a second in place of 16, with no clear gain. On other worlds with as little room, no unasked parity at the longest block time, which helped some and harmed others.
