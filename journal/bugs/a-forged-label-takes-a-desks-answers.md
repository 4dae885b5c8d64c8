# With no key, a label that is forged as from a desk takes its answers

Status: fixed

**Found by** reading, and then shown on the fake clock.

**Cause.** A publisher believed any label that came from a desk's address. One forged datagram could name the forger's own address as the desk's other one.

**Fix.** A publisher believes the addresses that a peer came with. Any later one is challenged with a nonce that goes only to the believed ones (`lans/trust.rs`). Under a key labels are authentic, and none is challenged.

**Options rejected.** To challenge a newcomer too would shut out a desk whose first LAN is dead as it starts. To ignore an unconfirmed address for good would shut out one whose second interface comes up while the first is dead one way, so after half a second it is served as another peer.

**Tests.** `a_label_that_is_forged_as_from_a_desk_takes_none_of_its_answers`, and the three after it.

**Cost.** Two more kinds of frame. A desk's new address is used a round trip later. A label can still claim an address that is not in use.
