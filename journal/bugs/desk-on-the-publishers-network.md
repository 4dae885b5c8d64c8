# A desk on the publishers' network makes far desks lose messages, in sparse mode

Status: partly fixed

**How it showed.** On two FRR routers, with forty publishers that started together at 400 messages a second, far desks lost 39 deliveries of 34,608, with notices. The last publisher was found after 7.6 s.

**Cause.** A Linux router admits one new sender every 3 s to a group that has members on the sender's own network. Far desks had to learn of each of the others from the one that they heard, and then lived on unicast.

**Fix.** A desk that misses any publisher joins the [standby group](forgotten-beside-a-paused-desk.md), where all heartbeats are repeated. The near desk misses nobody, and so is not in it. Nor are publishers, which now have another group.

**Tests.** `a_desk_on_the_publishers_network_costs_the_far_ones_nothing`, on the fake clock with a model of that router. It fails without the fix. On FRR, with twelve publishers, a far desk heard all by multicast within 6 s, where admission takes 33 s, and lost nothing.

**Cost.** Far desks get two heartbeats from each publisher that both groups bring, until the router has admitted all to the control group, which takes two minutes for forty.

**Left.** With forty, and the cores to itself, the lab's `light-beside` passes, but `sparse-beside` [loses 25 of 174,718](../routers.md#every-run-on-the-present-recovery). Until the standby group's trees stand, far desks live on unicast, which emulated routers
cannot carry while they build them. A near desk that stands by for a trouble of its own brings the delay back. Neither has a test but those cases.
