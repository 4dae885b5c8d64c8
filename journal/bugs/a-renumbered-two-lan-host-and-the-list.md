# A renumbered host on two LANs loses its keys, or publishes from an unlisted address

Status: fixed

**Found by** an outside test of the tools (the first), and a check of changed promises (the second).

**How it showed.** A host was renumbered one LAN at a time, under an unchanged `publishers_file`. Watchers deleted its keys and stayed complete. If a desk heard it at one new address only, it instead took all that it went on to publish.

**Cause.** A life kept the rights of its old address whenever it was heard at a single new one. That is sound only on one LAN, where a renumbered publisher accepts nothing more. Otherwise it was judged as a stray, whose keys go.

**Fix.** A life on two LANs that loses a right by moving keeps its topics, but nothing is taken from the new address. It is told as an offender and falls silent, so its keys are stale and the watch incomplete. A new list or another move brings it back.

**Wrong at first,** as an outside test showed. A desk on one LAN that was once answered from the other address took the next datagram for another process's, and kept that address for good. A new list then barred a listed host.
It now keeps both while the label names them: `a_desk_that_hears_both_of_a_lifes_addresses_on_one_lan_follows_their_renumbering`.

**Option rejected.** To keep its rights for life would keep the screen live, against the promise that a topic is taken only from those whom the list names.

**Test.** `a_life_on_two_lans_is_an_offender_and_silent_while_it_is_heard_only_from_an_unlisted_address`.

**Cost.** All of such a life's topics are silent, also any that its new address may publish. A move is judged at the first answer from the new address, which comes within a second, or 30 s on a large and calm bus.
