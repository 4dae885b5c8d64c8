# A running process does not reach what a new one would

Status: fixed

**Found by** an outside test of networks, on real processes, 3 runs of 3 each.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A publisher that started on the office network accepted everything and reached nobody | It only listened on the other network, where desks send nothing | It repeats heartbeats there, and moves if a desk answers | `a_publisher_that_started_on_the_wrong_network_fails_once_the_right_one_has_a_desk` |
| An idle keeper of state was unreachable after its host got a new address | Only `publish` told of that | Its sockets move, and it serves what it has. `publish` still fails, since desks may list the old address | `an_idle_publisher_still_serves_what_it_accepted_after_its_host_gets_another_address` |
| A desk kept a NAT's untranslated entry alive, and stayed deaf | It knocked from one port for life | It repeats some knocks from a new socket, and moves if only those are answered | `a_desk_with_peers_takes_a_new_port_if_only_that_is_answered` |
| A desk stayed on a card that was down | The card still had its address | The same: a desk that hears nobody lets the kernel route that socket | `a_desk_with_peers_follows_the_route_to_them_when_its_card_goes_down_and_keeps_its_address` |
| A low MTU on the spare LAN stopped every start | Only an absent interface was forgiven | That side is awaited as a latecomer | `a_spare_lan_with_too_small_an_mtu_stops_no_start_and_is_used_once_it_is_mended` |

**Options rejected.** Failing `publish` whenever the default route moves and nobody has been heard would stop a sound publisher whose desks are merely off.
Changing port after some seconds of deafness would cost a desk its tokens and its place in the budget at every cut. A trial moves a process only on evidence.

At first a publisher that answered both ports and then left made the desk move (`a_publisher_that_answers_both_ports_and_then_leaves_is_no_reason_to_move`).

**Cost.** A desk with `peers` sends about 5% more knocks, and opens a socket every 3 s. A publisher in doubt sends about three heartbeats a second on the other network.
