# A publisher bounds its host's queue by time, and goes by what has left

**The problem.** Only a refusal from the kernel held a publisher back or counted against its close, and real queues seldom refuse.
A deep one took five seconds of data, one that drops from its head took everything, and so did a card with no carrier. [The bugs](bugs/accepted-lost-and-ok.md) has each case.

## Decisions

**The evidence is the kernel's software transmit timestamp** (`sys/departures.rs`). The driver makes one as it takes a packet from the queue. Sent less reported is what is queued.
If the socket has nothing unsent and reports are still missing, the host has dropped those packets. The other sources were judged by reading, and not built:

| Source | Why not |
|---|---|
| The socket's unsent bytes alone | A veth keeps a packet charged to its socket, so a slow desk's port on a bridge would hold the publisher. A drop looks like a departure |
| The queue's statistics, by netlink | It takes a lock that the whole machine shares, and a VLAN or bond has no queue of its own |
| The interface's count of sent packets | It cannot tell ours from another publisher's, so each of four would send at the whole link's speed |

For a driver that makes no timestamps, the socket's unsent bytes [stand in](bugs/links-that-give-no-reports.md). Under netem, which frees the socket early, only refusals hold the publisher back.

**Data goes in flights of 20 to 40 ms** (`transport/own_queue.rs`). When a flight has queued up, the publisher waits until a sixteenth is left, and sizes the next by the times of the departures. A flight at most doubles.

- *Not built: a sliding window of what left in the last 100 ms.* It keeps a standing queue, from which CoDel drops. Behind another sender's deep queue it would shrink to nothing, while a flight's packets leave together and show the link's own speed.
- *Wrong at first: to go on when an eighth is left.* That is 5 ms, CoDel's target, and on the fake clock the queue never fell below it at 10 Mbit/s.
- *Wrong at first: 40 ms whatever else is queued.* Behind another program's flood at 10 Mbit/s, a feed of 12 s that needs 27% of the link took 17 s, and was called `Silent`.
  An outside test then found worse: behind one TCP upload with 200 ms of queue, a feed that needs 40% of the link delivered 231 to 640 of 6,000 messages, against 5,980 with no flights.
  Queued heartbeats used up the limit, and a paced feed's own spacing passed for the link's speed. So heartbeats do not count, the time that a flight took to send is taken from the time that it took to leave,
  and a flight may take eight times as long as it has waited. The price is that publishers which flood one deep queue together keep about 1.5 s in it.
  They then overflowed queues that drop from their head, in 2 seeds of 10. So the larger share ends for 30 s when a packet is passed over with no refusal.
- *Wrong at first: that a packet's first report comes from the publisher's own link.* On a bridge it comes from a port, and the same outside test saw one slow desk make all 19 to 30 s late.
  A bridge of several ports is therefore [not waited for](bugs/links-that-give-no-reports.md).
- After a silent drop, a flight is what survived, for a second.

**The engine holds back, and the transport does not block** (`publisher/hold.rs`). While there is no room it asks the protocol only for heartbeats, and goes on reading. Messages stay in the window, whose time has not begun for them.
A stuck queue holds them for a window at most, and then the close fails: an application must not hang for good. A link that is down holds them only if it was full or 2 MiB wait, since desks on the same host still need a paced feed.

**Two LANs go at the pace of the quicker that works and reaches a desk** (`transport/multicast/pair/sending.rs`).
*Not built: to wait for every LAN that some desk depends on.* One laptop on a slow or crawling spare would then make every desk late, against the promises that no publisher waits for a desk and that a fault of one LAN costs nothing.
So where desks of both kinds exist, the one on the slower LAN alone can lose messages, with notices, and the close then fails.
