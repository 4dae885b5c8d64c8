# Desks whose ports drop long packets flood their rack's link with size probes

Status: fixed

**Found by:** random racks, in the simulator.

**How it showed.** Four to twelve desks behind an uplink with 1.3 or 1.5 times the room lost their long packets. Their healthy neighbours lost up to 37,000 messages, with notices. Fillers alone came to twice the link's speed.

**Cause.** A probe with evidence was always answered, and each answer drew up to eight more. The overflow lost fillers of both sizes, which raised the evidence that was needed.
Once the multicast was split, healthy desks saw no long packets either, and joined in.
Fragments also cost 6% more bytes and are lost twice as often, which a link with 1.3 times the room cannot take.

**Fix.** On a strained bus, such probes are answered for one desk at a time, 40 times a second, and down to 10 if there are many publishers. While the multicast is split, so is all unicast, and no other desk's probes are answered.
The lanes then write short packets, so that only long records need fragments.

**Tests.** `many_desks_that_search_for_their_mtu_behind_one_link_cost_nobody_a_message` and `fragments_for_desks_with_a_small_mtu_do_not_overfill_a_link_with_little_room`.

**Cost.** On a strained bus a small MTU is found later, and only by the first desk. While the multicast is split, everybody gets a fifth more packets, and unicast in fragments.

**Attacked by someone else:** In the real scene `tunnel`, on wide links, four desks then found their MTU in turn, up to 2.9 s late. So only probes that say `is_queued` now take turns, which adds a flag to the wire. The simulator does not show that delay, and the scene was not run again.

**Left.** The search itself still overfills such a link for 2 s. With four publishers and a window of 3 s, the healthy desks lose messages in 1 simulated draw of 36, where it was 17 of 18, and those that search lose in all (`desks_behind_a_small_mtu_cost_a_rack_with_little_room_nothing_in_any_draw`, expected to fail).

**Tried.** With half as many fillers no healthy desk lost in 48 random racks, but the searching desks lost nearly twice as much, also on wider links. To split at the first sign of strain, with no copies before, froze desks on a wide and lossy network.
Writing short packets, or splitting them, as soon as a probe had any evidence cut the searching desks' losses to a third or a fifth. But the healthy ones were as late, and lost in 6 draws of 96, where they had in none of 16. It was not kept.
Since [desks that ask too often are refused](lossy-desks-fill-anothers-link.md), the healthy ones are a tenth less late.

**Attacked by someone else:** On real processes and wide links, once each: 16 desks of 36 lost long packets at once, with and without two sick desks, and 2 more of 44 did after 18 others. None of them lost a message, and `doctor` called no MTU tiny. No narrow uplink was tried.

**Since [the new recovery](../data-plane-status.md),** `desks_behind_a_small_mtu_cost_a_rack_with_little_room_nothing_in_any_draw` passes unchanged, and no longer counts as an expected failure.
