# A desk that its switch has forgotten stays without multicast, if a paused desk shares its host

Status: fixed

**How it showed.** Under IGMPv2, or with routed publishers and no `sources`, the desk lived on copies until the switch's next query, which may take 120 s. It was `Behind` of `>` all that time, and if it
did not fit `unicast_budget` it lost messages, with notices. One that started meanwhile was `Deaf`. So it was beside an unrouted publisher, under IGMPv2.

**Cause.** The kernel reports a group only when what the whole host wants changes, and the other process goes on wanting it. IGMPv2 has no filter to flip, and [a report of our own](../forgotten-groups.md) needs privileges.

**Fix.** Every publisher repeats its heartbeats on a standby group, which nobody holds for long. A desk that doubts the control group joins it, and leaves when heartbeats come twice
(`subscriber/mapping/standby.rs`). It then meets new publishers. Lanes that the neighbour holds come as copies, or are fetched as when a table is full. It takes the place of the spare group.

**Tests.** On the fake clock, with hosts that report only their first member: `a_forgotten_desk_loses_nothing_and_meets_new_publishers_though_a_neighbour_holds_the_control_group` and the three after it, unrouted and routed.
On a Linux bridge, `one_beside_a_paused_subscriber_under_igmp_v2_hears_heartbeats_on_the_standby_group`.

**Cost.** An unrouted publisher sends its heartbeats twice, for all its life and not only for 3 s, and a routed one three times. The second reaches only those who stand by, unless a switch floods groups that have no members. The simulator does not send it.

**Left.** Lanes that the neighbour holds stay on unicast until the query. A neighbour that is paused while it stands by holds both groups, and all is as before: `so_does_one_whose_neighbour_was_paused_while_it_stood_by` (an expected failure at the time).
Any fixed number of groups has such a case: a paused neighbour may hold whichever one the desk would turn to, and the host then reports nothing.

**Not tried.** A host can send to a group that it does not hear, so the desk could knock on the control group and be answered by unicast. Every desk would hear that knock, a million deliveries a second while a thousand wait for publishers,
and across routers each desk would need a tree. It would have to be kept to hosts where `/proc/net/igmp` shows a neighbour that never lets go.

**In the end.** On one network [the beacon](../beacon.md) needs no group: `a_forgotten_desk_finds_a_publisher_though_a_paused_neighbour_holds_the_standby_group_too`. A routed bus needs `sources`.
