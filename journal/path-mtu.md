> Superseded by [one datagram size](one-datagram-size.md): packets are no longer split.

# A small MTU is met with our own fragments

**The problem.** Through a tunnel of 1,400 bytes, 273 of 179,995 messages arrived (real, one desk, 0323831). Full packets vanished, and so did the full replays that should have mended them.

| Option | |
|---|---|
| Lower the publisher's packet size | One laptop would set it for a thousand desks. And a large message must always be cut the same way, so its pieces cannot shrink within an epoch. Not built. |
| Let IP fragment | It needs ICMP or a router that will, and many NATs drop the result. Not built. |
| **Split finished datagrams, for those who need it** | Chosen. Such a desk gets its lanes as [copies](unicast-copies.md). If most desks need it, or copies cost too much, the multicast is split while that lasts. |

There is no search for the exact MTU. A packet of 1,472 bytes goes in two whether the path takes 1,280 or 1,450. So all that carries no messages now stays within 1,200 bytes, and the only question is whether the longest passes.

`lineside-lab sim workloads/tunnel.toml` puts one desk of twenty behind 1,400 bytes for longer than the window. It loses nothing, and the others' p99 is 1.13 ms (simulated, 303f265).
On real processes it lost nothing at a quarter of the rate. At the full rate, on a machine so busy that multicast itself was seconds late, it lost 14,000 messages, with notices.

**Wrong guesses**

- The cue to probe was at first the count of missing messages. Small pieces that did arrive kept that at zero. It is now the distance from each stream's first hole to its newest message.
- **A full queue passed for a tunnel.** It, too, has room for 1,200 bytes when it has none for 1,472, and eight such answers with no long one between were enough. In `swarm --narrow --replay 1` that put 23,873 copies on
  a link that was already full. A tunnel never drops the short filler and a queue mostly does, so an unanswered probe now counts against, and probes that show nothing grow rarer. That world then had no copies.
  Of the first 40 narrow worlds, 22 were unstable before there were probes, 25 with the first kind, and 22 with these, though not all the same ones.

The cost was that a tunnel was not found while a third or more of the round trips were lost. That has [since been mended](bugs/tunnel-found-late.md).
