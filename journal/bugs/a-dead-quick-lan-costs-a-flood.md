# The quicker of two LANs dies during a flood, and a desk loses messages

Status: partly fixed

**Found by** an outside test of the core: `a-dead-quick-lan-costs-a-files-messages`, with LANs of 100 and 10 Mbit/s.

**Cause.** Traced on real processes. The publisher took half a second to learn that the quick LAN was dead, and sent it 4,100 messages meanwhile. The slow one could carry those in 4 s.
But the rest of the flood went first: catch-up had one packet in sixteen for 5 s, and one in two after that. So 532 expired.

**Fix.** While a LAN is lost and every listener is fetching, backlogs go before busy lanes. New messages would only wait behind the holes.

**Test.** `what_a_quick_lan_lost_as_it_died_goes_before_the_rest_of_a_flood`. The script then passed 3 runs of 3.

## Beside other desks, and when it fails one way

Three more changes followed.

1. **Backlogs go first beside a desk that is paused or on the slow LAN only.** They did so only if every listener fetched and all were on both LANs. Now a desk that has missed a report does not count, and a lost LAN is judged by the desks that are on both.
   The test is `a_paused_desk_does_not_keep_what_a_dead_lan_lost_behind_the_rest_of_a_flood`.
2. **A desk's question says which LAN loses that publisher's datagrams,** and the publisher believes it unless it left that LAN out itself. The test is `a_lan_that_fails_only_towards_a_desk_does_not_reach_it_unless_the_publisher_left_that_lan_out`.
3. **A desk that has been quiet since before a LAN failed for another shows nothing of that LAN.** The first change did not cure the paused desk, because that still seemed to be on both LANs, and so the flood kept the dead one's pace until the desk was forgotten.
   The test is `a_paused_desk_does_not_keep_a_lan_alive_that_has_failed_for_another`.

Messages lost of 20,000 at the healthy desk, on LANs of 100 and 10 Mbit/s. They are real, with six scenes at a time on four cores, and each figure is one run.

| Scene | Before | With 1 and 2 | With all three |
|---|---|---|---|
| The other desk is paused | 1,389, 1,579, 1,876, 2,912 | 1,129 to 3,110, in all of eight | 0, 0, 0, 0 |
| The quick LAN drops only long frames (`FAULT=mtu`) | 0, 574, 720, 740 | 0 in all of eight | 0, 0, 0, 0 |
| The other desk is on the slow LAN only (`FAULT=lan`) | 1,425, 1,435, 2,007, 2,284 | 0 in three of eight, and 456 to 1,565 | 382, 663, 1,242, 1,906 |

**Cost.** If a LAN fails at one desk's own port and no other desk has reported since, a flood keeps to the slow LAN's pace until one has, which takes up to a second.

**Left.** The last row is at or beyond what the link can carry, by an estimate: the quick LAN takes about 14 MB in the 0.7 s before it fails and the half second until that is known. The desk on the slow LAN lacks nearly all of that, and the slow link carries 12.5 MB in a window.
For the same reason, a quick LAN that is about twenty times the quicker costs messages even with one desk. To keep to the slow LAN's pace throughout would cure both, and would let a crawling spare hold up every desk.
A desk asks only one publisher, so the others do not learn of a fault that is one way.
