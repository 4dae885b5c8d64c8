# On a small bus with slow ports, desks with no fault lose half of their messages

Status: partly fixed

**Found by:** a developer, in the simulator, while making a small copy of a large world.

**How it showed.** Forty desks on ports of 9 Mbit/s each wanted a quarter of a bus of 2.4 MB/s, which fills 0.56 of a port. They lost a million of 1.9 million messages, with notices.
A rack behind an uplink with 1.3 times the room lost some in 4 draws of 8.

**Cause.** A bus of under 4 MB/s was taken to fit any port. So it began on the quickest lanes, which offered twice what the link could carry. Strain then merged its lanes,
which brought every port the whole bus, and kept it strained for good.

**Fix.** Lanes merge only as far as no listener gets more than it had, or than the busiest strained listener had (`publisher/mapping/merge.rs`).
A new load of over 125 kB/s in all begins on blocks of 16 ms if its lanes are dear, without being paced (`publisher/live/surge.rs`).

**Test.** `strain_does_not_flood_the_slow_ports_of_a_small_bus` and `a_small_new_load_on_a_narrow_link_freezes_nobody`, in the simulator's `strained.rs`.
With half as much again of room, a start freezes desks for 0.25 to 1.0 s in twelve fresh draws (simulated), mostly 0.3, where it was 0.5 to 1.3.

**Left.** A load shows only after 32 messages of each publisher. So the rack with little room still freezes for 1.5 to 3 s at the start, and with a window of 3 s it lost 36 messages in one draw of 44.
`a_small_new_load_behind_a_short_queue_with_little_room_freezes_nobody` is expected to fail. Taking 8 messages for enough halved that freeze, but doubled the other, since blocks then fell too far before strain was heard.

**Tried.** Sharing those 32 messages among the publishers, down to 8 each, took the median freeze from 1.1 s to 0.84 in 120 simulated draws, whether or not blocks then fell more slowly. None of the 120 lost a message, with or without that, so it was not kept.

**Cost.** Such a load is up to 20 ms later for its first half second. Desks that share a narrow uplink, and each want little, no longer get merged lanes:
with no merging at all, 27 of 60 narrow worlds broke some rule of stability, against 24. **That can cost healthy desks messages,** which was [a new bug](thin-lanes-fill-a-shared-link.md), whose fix replaces this rule for merging.

**Attacked by someone else:** Real processes, once each. With no fault, behind an uplink with 1.3 times the room and a queue of 3 or 4 ms, nothing was lost and nobody waited over 25 ms, where it had been 371. No scene has slow ports at every desk ([runs](../outside-runs.md)).
