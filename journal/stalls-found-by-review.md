> Partly superseded. The pace and the catch-up group that these cures mended were replaced by the leases and shadows of [one recovery design](one-recovery.md).

# Stalls that the simulator's checker let pass

The checker judges promises, and a notice that comes after the window breaks none. So a subscriber can lose messages
that it could have had, or freeze, and still pass. These were found by reading the code for ways to get stuck and then
writing the case under a fake clock (`crates/lineside-proto/tests/scenarios`). Figures are from that toy network, which
has no queues, unless they say otherwise.

| Seen | Cause | Fix |
|---|---|---|
| With 30% random loss, a desk had 4,827 of 10,000 messages 3 s after the feed stopped. | Any loss above 12% was taken for congestion, so the fetch pace sank to its floor. | Loss that slowing down does not cure becomes the baseline (`pace.rs`). |
| A 1 MiB message was fetched at about 320 packets a second. | Backlog is counted in messages, held *pieces* were subtracted from it, and a feed with no backlog got no share of the pace. | Pieces are counted as such, and the only feed that is asking gets the whole pace. |
| A publisher that died in mid-message kept a living one's large message out. | Its room for assembly was never given back. | Silence gives it back. A message that waits for room is not asked for meanwhile. |
| A desk with the smallest hold lost 262 of 742 messages at 5% loss (simulator). | A fetch asked for more than could be held behind one lost packet, and the desk waited while the rest was thrown away. | A fetch asks for no more than the hold could keep. The same run loses none. |
| On a clean network, three desks of twelve had to fetch 50 ms of a stream that had moved. | The new lane was made just after listeners were counted, so it had none until the next heartbeat and was not sent on. | Count after moving. |
| Twelve desks that could not hear the catch-up group lost messages although unicast worked: one lost at least 12,497. | The publisher went on serving them together, and they never learned that it was in vain. | A desk whose fetches end with nothing leaves the group for a while (`convoy.rs`). |
| A desk that could hear but not be heard froze for a whole window without a word. | Silence meant only missing heartbeats. | Requests that bring nothing are silence too (`hunger.rs`). |
| The same desk still said nothing if its publisher declared a topic every 100 ms. | Names that were multicast unasked passed for answers. | Only what was asked for counts (`feed.rs`). |

A wrong guess: the slow 1 MiB messages were first put down to streams fighting over the room for assembly. Fixing that
did not make the test pass, and the counters then showed a steady trickle rather than a fight.
