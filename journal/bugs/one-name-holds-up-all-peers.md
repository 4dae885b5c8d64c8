# One name in `peers` that cannot be looked up keeps a desk from the others

Status: partly fixed

**Found by:** a tester of the core, on real processes.

**How it showed.** With a name server that did not answer, an address listed after two names was first knocked at after 30 s, and messages expired. Desks and publishers waited 10 s to open. A desk with two interfaces chose the wrong one, and was deaf for good.

**Cause.** Peers were looked up one after another, addresses too. The interface was chosen by the first peer alone.

**Fix.** Addresses are used at once, and up to 16 names are looked up side by side. A host with one network asks for no name to choose its interface. Another takes the first peer that has an address. (Taking whichever came soonest made a desk with two networks deaf, and was undone.)

**Left.** A host with several networks, a name first in `peers` and no `interface` still waits for the name service as it opens. If no peer has an address it takes the route for multicast, and keeps that. It is then told `Deaf`.

**Test.** `a_name_that_hangs_holds_up_no_other_peer`, `the_first_peer_that_has_an_address_chooses_the_interface`. What is left has none.

**Cost.** Up to 16 threads, where there was one.

**Attacked by someone else:** the three runs that first showed it now pass, on real processes. **But the order of `peers` no longer chooses the interface.** A desk with two networks and no multicast, whose first peer is its feed's name, is deaf for good if a later peer is an address on the other network (2 runs of 2), and by chance if that is a name (1 start of 16). The build before heard its feed in each case.
