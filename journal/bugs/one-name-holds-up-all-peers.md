# One name in `peers` that cannot be looked up keeps a desk from the others

Status: fixed

**Found by:** a tester of the core, on real processes.

**How it showed.** With a name server that did not answer, an address listed after two names was first knocked at after 30 s, and messages expired. Desks and publishers waited 10 s to open. A desk with two interfaces chose the wrong one, and was deaf for good.

**Cause.** Peers were looked up one after another, addresses too. The interface was chosen by the first peer alone.

**Fix.** Addresses are used at once, and up to 16 names are looked up side by side. A host with one network asks for no name to choose its interface. Another takes the first peer that has an address. (Taking whichever came soonest made a desk with two networks deaf, and was undone.)

A host with several networks, a name first in `peers` and no `interface` still waits for the name service as it opens. If no peer has an address it takes the route for multicast.

**Then.** It used to keep that for good. Now a desk that has had to guess chooses again every 2 s, on a thread, and moves when a peer has an address: `a_desk_that_had_to_guess_its_network_moves_when_a_peer_is_found`. On real processes, with a name that appeared after the desk had begun to open, it was current 2 s after it had opened, where it had stayed deaf (one run each). An attack on real processes then moved desks that had guessed right, for good: when their interface lacked its address for 3 s, or the name led to the other network. Now only a peer's address moves a desk, and only one that has heard nothing: `a_desk_stays_if_it_has_heard_the_bus_…`. That has not been attacked yet.

**Last.** A publisher kept its guess, and so did a desk that had found only a later peer. Now every process [chooses again](../following-the-network.md) until it has heard another host. A desk moves, and a publisher fails: `a_desk_that_found_only_a_later_peer_…`, `the_first_peer_overrules_a_later_one_…`.

**Test.** `a_name_that_hangs_holds_up_no_other_peer`, `the_first_peer_that_has_an_address_chooses_the_interface`.

**Cost.** Up to 16 threads, where there was one.

**Attacked by someone else:** the three runs that first showed it now pass, on real processes. **But the order of `peers` no longer chooses the interface.** A desk with two networks and no multicast, whose first peer is its feed's name, is deaf for good if a later peer is an address on the other network (2 runs of 2), and by chance if that is a name (1 start of 16). The build before heard its feed in each case.

**Attacked by someone else:** On real processes a desk that had guessed wrong moved when the name came, with a key and without, and lost nothing. One that had guessed right was moved off its network for good (7 runs). The mending of that was only read.

**Attacked by someone else:** After the mending, on real processes, a desk that had guessed right stayed when its address was away and when the name led elsewhere, and one that had guessed wrong still moved. Each had all 2,500 messages (one run each).
