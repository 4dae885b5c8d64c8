# Desks with no fault lose messages when their path's delay steps up and down

Status: fixed

**Found by:** the swarm (`--promises-only`, seeds 33156465, 33118268 and 33147348), in the simulator.

**How it showed.** On wide links with 2 to 10% loss, the delay rose by 10 ms and fell again, twice a second or so. Desks left their lanes or cut their leases to a few kB a second, and lost up to 193 messages to a short window or a crash, with notices.

**Causes.** A level delay was put down to the path's length only if one jump explained it, so two jumps, at one rack and then another, were a queue for good.
And what had been put down to the path was forgotten as soon as it went. Each return cost five cuts, or never ended if there was loss too.

**Fix.** Jumps add up if the delay was level, to within half a millisecond, between them. A delay that was taken for the path's length and then went at once is remembered as a detour, which fades like any tolerance.

**Test.** `a_path_that_grows_longer_twice_is_no_queue` and `a_detour_that_keeps_coming_back_is_no_queue` in `lineside-sim/tests/swarm.rs`.

**Result.** Simulated, the three workloads fail 2, 0 and 0 draws of 40. Before, they failed 26, 12 and 0 of 30. The two draws that are left were not traced.
The first later failed 7 draws of 100. Since [a flat delay is believed where the window is short](a-lease-climbs-too-slowly-for-a-short-window.md), it fails none of 300 (`a_path_that_grows_longer_twice_is_no_queue_in_any_draw`).
Seed 47000001003996, in which a publisher also wakes from a long pause, had [a cause of its own](a-backlog-expires-unsent.md).

**Cost.** For some seconds after a detour has gone, a real queue of that length shows only by its losses.
