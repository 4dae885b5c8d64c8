# The quicker of two LANs dies during a flood, and a desk loses messages

Status: partly fixed

**Found by** an outside test of the core: `a-dead-quick-lan-costs-a-files-messages`, with LANs of 100 and 10 Mbit/s.

**Cause.** Traced on real processes. The publisher took half a second to learn that the quick LAN was dead, and sent it 4,100 messages meanwhile. The slow one could carry those in 4 s.
But the rest of the flood went first: catch-up had one packet in sixteen for 5 s, and one in two after that. So 532 expired.

**Fix.** While a LAN is lost and every listener is fetching, backlogs go before busy lanes. New messages would only wait behind the holes.

**Test.** `what_a_quick_lan_lost_as_it_died_goes_before_the_rest_of_a_flood`. The script then passed 3 runs of 3.

**Left.** If the quick LAN is about twenty times the quicker, half a second of it cannot be sent again within a window. If it drops only long frames (`FAULT=mtu`), desks are still heard on it, and the publisher keeps to its pace. The close fails in both cases.
To keep to the slow LAN's pace throughout would cure both, and would let a crawling spare hold up every desk.

**Beside a paused desk, or one on the slow LAN only.** Backlogs went first only if every listener fetched and all were on both LANs. Now a desk that has missed a report does not count, and a lost LAN is judged by the desks that are on both.
On four cores `a-paused-desk-makes-a-dead-lan-cost-another-messages` lost 2,287 and 2,094 messages before, and 0 and 718 after, so it is not cured. With `FAULT=lan` it lost 1,054 and 0 before, and none after.
The test is `a_paused_desk_does_not_keep_what_a_dead_lan_lost_behind_the_rest_of_a_flood`.

**A LAN that fails one way.** A desk's question now says which LAN loses that publisher's datagrams, and the publisher believes it unless it left that LAN out itself. A desk asks only one publisher.
The test is `a_lan_that_fails_only_towards_a_desk_…`. It is unproven on real processes: `FAULT=mtu` lost nothing in three runs without the change, or in five with it.
