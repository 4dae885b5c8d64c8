# A desk that hears nobody is never told of a routed publisher that crashes as it starts

Status: fixed

**How it showed.** By reading, and then on the fake clock. A desk that hears nobody leaves the control group for 80 ms now and then, or for as long as its kernel holds up the way back. A routed publisher that started, published and crashed in that time left no trace.

**Cause.** The desk waited on a spare group, and to spare the routers a routed publisher sent nothing there until its quiet start was over.

**Fix.** The desk waits on the [standby group](forgotten-beside-a-paused-desk.md), where a routed publisher repeats its very first heartbeat. It gets an open notice. What was published in a quiet start and not yet fetched is
still lost in a crash, as the fifth promise allows.

**Test.** `a_desk_that_is_out_of_the_control_group_is_told_of_a_routed_publisher_that_crashes_in_its_quiet_start`.

**Cost.** Routers build that tree at the start, and not after it. In a model of slow ones, the last of forty publishers is first heard after 1.2 s, and not 0.7 s.

**Attacked by someone else:** On real processes with `ttl` 2, on one bridge with no router or snooping, 25 publishers crashed 20 to 70 ms after their first message. Each of three desks was told of all 25.
