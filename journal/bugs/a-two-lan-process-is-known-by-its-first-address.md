# A process on two LANs is known by its first address

Status: fixed

**Found by** an outside test of networks, on real processes, 3 runs of 3 each.

| How it showed | Fix | Test |
|---|---|---|
| A host passed `publishers_file` by an address that only its label had, and a renumbered host was refused | The list is held against the addresses that datagrams have come from | `the_list_of_publishers_goes_by_where_a_host_is_heard_from_and_not_by_its_label` |
| A label took another desk's copies and answers | A name in use goes only to an address that its holder vouches for | `a_label_that_claims_another_desks_address_takes_none_of_its_answers` |
| A host that was given a renumbered publisher's old address delivered 0 of 150 | A name is always an address that the process still has | `an_address_that_a_process_has_given_up_belongs_to_the_next_host_that_has_it` |
| A desk on the second LAN missed a restart, 0 of 1,200, or skipped a lingering life. With the first LAN dead, a restart was found 1.1 s late | Searches and sweeps go by the addresses that a publisher is heard from | `a_desk_on_the_second_lan_alone_finds_a_restart_after_its_multicast_has_failed` |
| A desk kept to its own dead LAN, or its publisher's, for a minute | Once a publisher has been quiet for 200 ms, every path is tried | `a_desk_tries_every_path_to_a_publisher_that_has_gone_quiet` |

**Cause.** One address stood for three things: the process, the way to it, and its host's rights. It was believed from the label, and outlived the address.

**Options.** A random identity on the wire was the first plan. But publishers name each other's hosts in heartbeats, desks knock there, and tools show the address, so all hosts must agree on an address anyway.
Naming a peer by where it was first heard gave different names on different hosts. So the label is unchanged: its identity is only for sealing, its addresses give the name, and paths and rights go by what was heard.

**Faults of the first fix,** found by reading it again. When the true holder of a name was heard, the impostor's epoch inherited its addresses and was let in. An epoch's addresses now change only to ones that overlap them
(`a_host_whose_label_claims_a_listed_address_stays_refused_when_the_true_holder_is_heard`). And joins for one source did not follow a new name (`groups_joined_for_a_publishers_first_address_are_joined_for_its_next_too`).

**Cost.** A process whose first interface is renumbered changes its name, so desks need new tokens, which takes a round trip. A list that has only a host's first address refuses it while a desk has heard only the second.
A publisher on one LAN keeps an entry for each desk.

**Left.** A path is trusted once datagrams come from it, and is not challenged. One who forges source addresses can still do what docs/security.md says.
