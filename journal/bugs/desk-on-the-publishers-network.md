# A desk on the publishers' network makes far desks lose messages, in sparse mode

Status: fixed

**How it showed.** On two FRR routers, with forty publishers that started together at 400 messages a second, far desks lost 39 deliveries of 34,608, with notices. The last publisher was found after 7.6 s.

**Cause.** A Linux router admits one new sender every 3 s to a group that has members on the sender's own network. Far desks had to learn of each of the others from the one that they heard, and then lived on unicast.

**Fix.** A desk that misses any publisher joins the [standby group](forgotten-beside-a-paused-desk.md), where all heartbeats are repeated. The near desk misses nobody, and so is not in it. Nor are publishers, which now have another group.

**Tests.** `a_desk_on_the_publishers_network_costs_the_far_ones_nothing`, on the fake clock with a model of that router. It fails without the fix. On FRR, with twelve publishers, a far desk heard all by multicast within 6 s, where admission takes 33 s, and lost nothing.

**Cost.** Far desks get two heartbeats from each publisher that both groups bring, until the router has admitted all to the control group, which takes two minutes for forty.

**With forty** at 2,000 messages a second, the lab's `sparse-beside` still lost 25 of 174,718, and in another run was 5.35 s late. Captures showed three causes.

| Cause | Fix | Test |
|---|---|---|
| The router was building 450 trees for lanes, beside those of the standby group | [Few lanes at first](busy-routed-publishers-start-together.md) | `busy_ones_are_not_five_seconds_late_beside_a_desk_on_their_network` |
| A desk knocked at a publisher only when it was named a second time. The one that it heard named each once in 4 s, so all were found, fetched from and given trees in the same second | It knocks 250 ms after the first | `a_far_desk_finds_those_that_one_publisher_names_before_it_names_them_again` |
| In one run a desk got nothing on the standby group, and `>` stayed behind. It took the few on the control group, which also come only once, for that group's use, and never reported it again. Why the router had dropped it was not captured | It reports the group again while it misses anybody | `a_far_desk_reports_the_standby_group_again_if_a_router_has_lost_that_alone` |

Far desks still live on unicast for the first 3 to 4 s ([the runs](../routers.md#with-few-lanes-at-first)), and for longer if a near desk stands by for a trouble of its own.
