# A life whose first heartbeat alone has come is given up at once

Status: fixed

**Found by:** the swarm (seeds 49000001008612, 49000000001128 and 71000002017164), in the simulator.

**How it showed.** A desk heard a publisher's first heartbeat and its answers, and lost the next heartbeats. It gave the open notice after 0.4 s, with a window of 1 s or 10 s.
In one world the second heartbeat then straggled in, and the notice came twice.

**Cause.** A heartbeat's arrival was noted only if its uptime was later than the last, which began at 0. The first can state 0, so the window was counted from the start of the desk's clock.

**Fix.** It is counted from the heartbeat by which the life was found.

**Test.** `one_of_which_only_the_very_first_heartbeat_came_still_has_its_window` in `scenarios/silence.rs`. In `lineside-sim/tests/swarm.rs`, `a_life_whose_first_heartbeat_alone_comes_has_no_early_notice` and the one after it, on 41 draws each.

**Cost.** None.

**Attacked by someone else:** On real processes, a desk that was let hear only a life's first heartbeat gave no early notice in 6 runs, and in the one that was long enough gave its notices after 10.3 s. The build before the fix did the same, so this did not reach the bug.
