# Many desks behind a lossy link that is over half full lose messages with no fault

Status: partly fixed

**Found by:** the swarm (`harsh` 70037 and 1009), in the simulator.

**How it showed.** Sixty desks share an uplink that is 0.56 full, at 1.4 to 2.3% loss. Those with no fault lost 8,000 to 58,000 messages, with notices.

**Cause.** Parity and repairs took a third to a half of the link, even on the longest blocks. [An earlier fix](strain-floods-slow-ports.md) had stopped lanes from merging where that would bring some desk more, since its own port might be what was full.

**Fix.** Each desk measures its narrowest link by the spacing of packets, and says whether the whole bus would fit (`subscriber/path/width.rs`). Merging brings more only to those that say so, which can overflow no link on their paths.
Jitter makes a link seem quicker, so a desk that has had a queue needs pairs that agree. One whose queue is mostly of others' packets needs less room, 1.22 times the bus and not 1.5. Lanes part again as far as a desk that is flooded needs. Three smaller faults showed on the way:

| Fault | Fix |
|---|---|
| The first overflow passed for chance, and drew parity for half of the link | A desk behind a full queue reports 2% at most |
| A lane held back four packets, and sent them at once into a queue of three | Beyond 16 ms it sends each when it is full |
| NAKs were repeated too soon while a queue grew | They wait for the queue that the last gap showed |

**Result.** Simulated, in draws where a desk with no fault loses: seed 1009 in 0 of 10 (4 of 5 before), `harsh` 5116 in 0 of 10 (5 of 5), the test's small copy in 0 of 10 (10 of 10).
Forty desks that want little and two that want all, with 1.5 times the room, lost in 5 draws of 60 before, in 19 while 1.5 was asked of every link, and now in 1. With 1.4 times they still lose in 8 of 10, a twentieth as much.
Of 100 fresh narrow worlds none lost at such a desk, before or after, and 31 lost at a desk with a fault where 32 had. On real processes four `tight-*` scenes lost nothing, in five runs, before the rule for shared queues.

**Tried.** Merging always, or on trial with a way back: either flooded slow ports, or merged too late for racks with little room.
[Blocks of 256 ms](thin-streams-overflow-half-full-ports.md) did nothing for seed 70037, though the forty lost in 1 draw of 5 and not 3.
Packets that [fill for 32 ms](thin-streams-overflow-half-full-ports.md), and [refusing desks that ask too often](lossy-desks-fill-anothers-link.md), did not end the loss in seed 70037 either.

**Left.** Behind a queue of three packets at over 2% loss, desks still lose: 2,000 to 11,000 messages in seed 70037, where it was 32,000 to 47,000, and hundreds in `site` 7340.
Repairs and answers overflow that queue in steady running. Merging from the very first message, beginning at 64 ms, and spacing all of a publisher's packets each helped, and even together left a loss in most draws.
Several desks on slow ports that want different topics keep lanes apart, even if a shared link elsewhere needs them merged.

**Test.** `thin_lanes_merge_for_desks_that_share_a_link`, `thin_lanes_merge_for_desks_that_share_a_link_with_little_room` and `merged_thin_lanes_part_as_far_as_a_port_that_slows_needs`, in `bystanders.rs`; `strain_does_not_flood_the_slow_ports_of_a_small_bus_if_their_delay_jitters` and `nor_when_the_load_has_just_risen`, in `strained.rs`.
`sixty_desks_behind_a_lossy_link_that_is_over_half_full_lose_nothing` is expected to fail. It passed at 4539d09d, by chance: with 24 other draws of its world, healthy desks lose in 15 there, in 16 once one chance loss is no overflow, and in all 24 with the old recovery (simulated).

**Cost.** A byte in reports and in heartbeats of wire format 5. Under strain, desks of a small bus get more that they do not want. A paused one's socket then holds less that it does, and it lost 59,000 messages where it had lost 36,000 (`harsh` 7312).
Those desks still freeze for 0.5 to 2 s as the load begins. The hellos and welcomes that follow a move can overflow a link that is nearly full: those forty desks freeze for 1.1 s in the median draw, where it was 0.4.

**Attacked by someone else:** On real processes, with thin desks on slow ports while two others' ports were halved. **It broke.** Behind a token bucket or a policer a desk says that it has room, and merged lanes made it 1 to 3 s late, where it had been under 40 ms.
One that polls every 100 ms never reports a flood. It lost messages in 4 runs of 4, and stayed flooded after the others' fault had ended. With no bucket it did the same after the load rose, in 2 runs of 2.
[That has since been mended in part](a-shaper-passes-for-a-wide-link.md), and those runs were not repeated.
