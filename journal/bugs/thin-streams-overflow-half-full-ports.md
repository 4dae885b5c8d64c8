# Many thin streams overflow ports that their messages would only half fill

Status: fixed

**Found by:** the large random worlds 503, 515 and 6025838000007, simulated at full size.

**How it showed.** With no fault, and on the longest blocks, the busiest links were offered 0.88, 0.99 and 1.6. Desks were late, or fell behind for good.

**Causes, and the fix for each.**

| Cause | Fix |
|---|---|
| Every record named its topic and number: 6 or 7 bytes on messages of 25 to 50 | One that follows its topic's last takes 2 (`wire/record.rs`) |
| A publisher used 184 groups at most, though it had 294, so ports carried much that was unwanted | It uses up to 368, which is as many as a report can list |
| When blocks fell below 16 ms, every thin lane got its parity at once: a port went from 0.97 to 1.22 in one step | Parity that is seldom needed comes back by degrees (`publisher/live/protection.rs`) |
| Each desk's repairs were multicast, and took a quarter of every other port | They go by unicast where desks fill links of their own, and few lose from a block (`publisher/live/repair.rs`). The small copy lost in 3 simulated draws of 3, and now in none of 20 |
| Desks whose ports overflowed became a crowd, and its shadows brought each the holes of all, until every port overflowed | A desk that fills a port of its own, and has no backlog, is in no crowd (`publisher/audience.rs`). A small copy of 6025838000007 lost 484,803 messages in 8 simulated draws of 15, and now 11,706 in 3. The publisher sends more by unicast. Not yet attacked by someone else |
| On the longest blocks, packets still waited only 16 ms to fill, and headers were a third of a thin lane | On a lane with parity they wait 32 ms, and so do desks before they fetch (`protected_linger`). In fresh draws of `so_do_twice_as_many`, 300,000 messages were lost in each, and now none in 8. Of four that ran for 8 s, one lost 174. Not yet attacked by someone else |

**Tests.** `so_do_twice_as_many`, `desks_on_full_ports_are_not_sent_each_others_holes`, `a_topics_next_message_is_not_named`, `a_publisher_with_many_topics_uses_the_groups_that_it_has`, `parity_that_is_seldom_needed_comes_back_by_degrees`, `many_desks_that_want_thin_streams_keep_up_on_half_full_ports`.

**Still open.** World 6025838000007 failed at full size ([runs](../full-size-runs.md)), and has not been run since the last of those fixes. Some eighty desks hear each of its lanes, so each block needs parity, and unicast cannot help.
There the first map, made before any rate is known, overflows most ports for 0.3 s. The desks that overflow then ask for repairs, which are multicast, and keep the others overflowing.
Its ports are also too quick for a desk to measure, so none counts as filling its own. With ports a sixth slower than in `so_do_twice_as_many`, desks still lose: `two_hundred_desks_whose_thin_streams_fill_two_thirds_of_their_ports_lose_nothing` is expected to fail.

**Tried.**

| Idea | Result, simulated |
|---|---|
| Packets wait 32 or 64 ms to fill, before the other fixes | Worse. Parity is as long as the longest packet, and desks fetch what has not yet been sent |
| Unicast repairs whether or not the links are known to be separate | A rack with little room lost messages in 10 draws of 25 |
| No parity unasked on the longest blocks | The same bytes in a copy of 515, with seven times the NAKs. World 6025838000007 still collapsed |
| Blocks of up to 32 packets under strain | No gain in a copy of 515, and longer freezes behind a narrow uplink |
| With no parity unasked, a desk of a crowd sends no NAK while it sees a queue | In 6025838000007 the median port fell from 1.1 to 0.8 and the backlog shrank, until catching up overflowed the ports again at 0.8 s |
| Unicast repairs for blocks from which up to two or three losses are expected | With three, `so_do_twice_as_many` lost next to nothing, but in a copy of 6025838000007 the publisher's own link overflowed, and 2.4 million were lost in a mean draw |
| Blocks of 128 to 256 ms and up to 32 packets under strain, for which desks wait | The best so far: 0 to 195 messages in five draws of `so_do_twice_as_many`, where it was 1.6 million. Copies of 503 and 6025838000007 still collapsed. Not kept, since any desk that loses a packet would freeze for a block. It needs a rule for who waits |

**Cost.** On the longest blocks a message may wait 16 ms longer. A change to wire format 5. While blocks are between 1 and 16 ms, more losses on lanes with few listeners wait for a NAK.

**Attacked by someone else:** On real processes, eight desks that each wanted an eighth of the topics, on narrow ports of their own at 3% loss and with cuts, fared the same with and without the rule that keeps full ports out of crowds (one run each). Only the one that wanted most, and fell behind from the start, lost messages. That is too small to test the rule at scale.

**Since [the new recovery](../data-plane-status.md),** `two_hundred_desks_whose_thin_streams_fill_two_thirds_of_their_ports_lose_nothing` passes unchanged, and no longer counts as an expected failure.

**Since wire format 8** the test with ports two thirds full fails on its draw, and is expected to ([the check](../changed-tests-simulator-and-judges.md)).
