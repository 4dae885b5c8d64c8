# A few desks with very lossy ports make another rack lose messages

Status: partly fixed

**Found by:** a developer, in the simulator, while attacking a fix.

**How it showed.** Four desks beside the publishers lost 30% of their packets. Twelve healthy ones behind an uplink with 1.3 or 1.4 times the room lost up to 8,000 messages, with notices.

**Cause.** The repairs that the four asked for were multicast, and took a third of the uplink.

**Fix.** On long blocks, a desk that reports far more loss than the typical one is answered by unicast (`publisher/live/repair.rs`).

**Result.** Simulated. With 1.4 times the room the rack lost in 4 draws of 5, and now in none of 10. With 1.3 times it lost 5,000 to 8,000 in every draw, and now some 600 in 8 of 10: a desk is slow to report heavy loss, and [keeps its lanes apart](a-shaper-passes-for-a-wide-link.md).

**Tried.** Simulated, with 1.3 times the room, where 7 draws of 10 lost. A desk that reports heavy loss as soon as it has found no queue: still 7. Lanes that also stay merged for it: 5, and a third as much.
Blocks of 256 ms with a linger of 48: 1 of 5, where it was 5 ([not kept](thin-streams-overflow-half-full-ports.md)). The cheapest lanes fill the link to 0.92, so the debt of the first half second takes longer than the window to pay.

**Second fix.** The publisher no longer waits for a report. On a strained bus with long blocks, a desk whose NAKs come far more often than the typical loss would explain is refused for a second, and fetches under its lease (`publisher/audience.rs`).
Simulated, with 1.3 times the room, desks with no fault lost in 22 draws of 24 before, in none of 32 others with a draft of this, and in none of the test's 20. They are still a second late.
To answer such a desk by unicast did as well here, but sent three copies of what [desks with a small MTU](size-probes-flood-a-link.md) all lose, and their neighbours then lost in 10 draws of 32.

**Test.** `lossy_desks_before_a_narrow_link_cost_those_behind_it_nothing` and `lossy_desks_before_a_link_with_very_little_room_cost_those_behind_it_nothing`, in `bystanders.rs`.

**Cost.** While a bus is strained, a desk that has had to ask three times for one packet mends its losses more slowly for a second.

**Attacked by someone else:** **It delays healthy desks on lossy networks,** since they too have to ask three times. Beside narrow ports, those with 3 to 5% loss waited over 250 ms in 12 simulated draws of 97 where they had not, and the reverse in 1.
On real processes they did in 2 runs of 5 at 3% loss, and in 4 of 4 at 5%, for up to 431 ms, where they had in none. The fix is kept, since the old bug lost messages. To allow five or seven NAKs, or to refuse nobody while the typical desk reports over 2.5% loss, did not help.
`refusing_repairs_on_a_strained_bus_does_not_freeze_distant_desks_on_a_lossy_network` is expected to fail. It tries eight draws, since its first one came to pass by luck: 4 of the 8 fail at afc881f2, and 6 at f6e956b.
