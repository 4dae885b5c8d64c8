# A short life fits between two reminders of a desk that knows no publisher

Status: fixed

**Found by:** the swarm (seeds 49000001007720, 1049000003017627 and 1071000003003794), in the simulator.

**How it showed.** A switch forgot desks that had yet to hear any publisher. It worked again, and 270 to 520 ms later every publisher crashed. The desks were told `Deaf`, and nothing of those lives.

**Cause.** Such a desk has no address to knock at, and reported the control group only twice a second. The lives fitted between two reports, and no publisher was left to tell of them.

**Fix.** It reports every 150 ms for its first 3 s alone, and then at a twentieth of that time, as before.

**What is left.** Whatever the interval, a shorter life fits in it, and the desk then gets the same datagrams as if that had never lived. The interval grows to 32 s,
since a bus may simply have no publishers, and each report is a leave and a join that makes switches query every desk. Where another process on the host holds the group, the standby group must do, once a second.

**Test.** `a_new_desk_that_its_switch_forgets_is_told_of_a_life_of_a_quarter_second` in `scenarios/epochs.rs`, and `a_desk_that_knows_nobody_reminds_its_switch_in_time_for_a_short_life` in `lineside-sim/tests/swarm.rs`, on 41 draws of each workload.
`so_is_one_that_has_long_been_alone` (an expected failure at the time).

**Cost.** A desk that hears no publisher in its first 10 s sends some 42 reports in them, where it sent 20. That was not tried on a real switch.

**Attacked by someone else:** On real processes and a snooping Linux bridge, new desks whose ports had just gone down and up got a life of 0.22 s in 72 cases of 72, and in 70 before the fix. They missed none of 144 lives of 0.4 s, with IGMPv2 or 3, nor of 144 of 0.15 s on ports with fast leave.

**In the end.** Publishers send [a beacon](../beacon.md) that no switch can forget: `a_forgotten_desk_that_has_long_been_alone_is_told_of_a_life_of_a_quarter_second`. Across a router the desk is told `Deaf`, and then `Blackout`.
