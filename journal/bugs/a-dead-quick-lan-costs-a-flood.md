# The quicker of two LANs dies during a flood, and a desk loses messages

Status: partly fixed

**Found by** an outside test of the core: `a-dead-quick-lan-costs-a-files-messages`, with LANs of 100 and 10 Mbit/s.

**Cause.** Traced on real processes. The publisher took half a second to learn that the quick LAN was dead, and sent it 4,100 messages meanwhile. The slow one could carry those in 4 s.
But the rest of the flood went first: catch-up had one packet in sixteen for 5 s, and one in two after that. So 532 expired.

**Fix.** While a LAN is lost and every listener is fetching, backlogs go before busy lanes. New messages would only wait behind the holes.

**Test.** `what_a_quick_lan_lost_as_it_died_goes_before_the_rest_of_a_flood`. The script then passed 3 runs of 3.

**Left.** If the quick LAN is about twenty times the quicker, half a second of it cannot be sent again within a window. If it drops only long frames (`FAULT=mtu`), desks are still heard on it, and the publisher keeps to its pace. The close fails in both cases.
To keep to the slow LAN's pace throughout would cure both, and would let a crawling spare hold up every desk.
