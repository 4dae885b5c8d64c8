# Desks whose ports drop long packets flood their rack's link with size probes

Status: partly fixed

**Found by:** random racks, in the simulator.

**How it showed.** Four to twelve desks behind an uplink with 1.3 or 1.5 times the room lost their long packets. Their healthy neighbours lost up to 37,000 messages, with notices. Fillers alone came to twice the link's speed.

**Cause.** A probe with evidence was always answered, and each answer drew up to eight more. The overflow lost fillers of both sizes, which raised the evidence that was needed.
Once the multicast was split, healthy desks saw no long packets either, and joined in.

**Fix.** On a strained bus, such probes are answered 40 times a second at most, for one desk at a time. While the multicast is split, so is all unicast, and a datagram that came in fragments counts as whole.

**Test.** `nor_do_many_that_search_for_their_mtu`.

**Cost.** On a strained bus a small MTU is found later, and only by the first desk. Unicast is in fragments for all while the multicast is.

**Left.** Fragments cost 6% more bytes and are lost twice as often, which a link with 1.3 times the room cannot take. Healthy desks there still lose in 5 of 48 simulated racks with such a fault (`nor_do_their_fragments_overfill_a_link_with_little_room`, expected to fail).
To split at the first sign of strain, with no copies before, left 3 of the 48 but froze desks on a wide and lossy network, and was not kept. Not tried: writing shorter packets instead of splitting them.

**Attacked by someone else:** On real processes and wide links, once each: 16 desks of 36 lost long packets at once, with and without two sick desks, and 2 more of 44 did after 18 others. None of them lost a message, and `doctor` called no MTU tiny. No narrow uplink was tried.
