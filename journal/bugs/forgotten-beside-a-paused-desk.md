# A desk that its switch has forgotten stays without multicast, if a paused desk shares its host

Status: open

**How it shows.** Under IGMPv2, or with routed publishers and no `sources`, the desk lives on copies until the switch's next query, which may take 120 s. It is told `Unicast`, and `Behind` of `>`. If it
does not fit `unicast_budget` it is told `OverBudget`, and loses messages, with notices. One that starts meanwhile is `Deaf`.

**Cause.** The kernel reports a group only when what the whole host wants changes, and the paused process goes on wanting it. IGMPv2 has no filter to flip.

**Tried.** Nothing new. [What was tried before](../forgotten-groups.md) needs a raw socket, or stops a router's forwarding. Desks could wait on the spare group, if publishers repeated their heartbeats there when asked.

**Test.** `so_does_one_beside_a_paused_subscriber_under_igmp_v2`, on a Linux bridge with no querier, is expected to fail. The routed case has no test.
