# A desk whose multicast has failed misses a new publisher, and is called current

Status: fixed

**How it showed.** The desk carried on by unicast. A second publisher of its topic started, and the desk got no message and no notice, with a lag of 13 ms.

**Cause.** Only multicast found a publisher at a new address, and freshness counted only publishers that had been found.

**Fix.** While it lacks multicast, a desk with no `peers` knocks at the other ports of every host that it has known, and of each that its publishers name. That cannot find a new host that nobody hears, so it is also told `Behind` of `>`, from half a second after the last multicast heartbeat.

**Test.** In `scenarios/unicast.rs`: `a_desk_on_copies_is_not_current_while_it_misses_a_new_publisher_of_its_topic`, `a_desk_on_copies_finds_a_new_publisher_at_any_port_of_a_host_that_it_knows` and `a_desk_with_no_peers_is_behind_on_what_it_cannot_know_…`.

**Cost.** Such a desk shows `>` as behind for as long as its multicast is missing, though its messages come. `peers` avoids that. It sends four knocks a second to each host.

**Attacked by someone else:** The search stopped when the last publisher on copies closed, so its successor was [never found](successor-of-a-closed-publisher-without-multicast.md), and it could be [aimed at a bystander](search-aimed-at-a-bystander.md). Both are mended.
