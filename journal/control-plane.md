# The cost of topics follows those that move

This work came into the tree [with the new recovery](data-plane-status.md). The first map that waits is 8fb0a9ad.

## The problems

1. **Many topics.** Every beat listed as many streams as 20 pages hold, and both ends went through all streams some hundred times a second. With 100,000 topics a desk's core was full, and it got an eighth of its messages.
2. **Many desks on shared cores.** `peak.toml` at a thousandth of its rate loses most of its messages on real processes. That has [its own entry](many-desks.md), and the first tries are below.

## Many topics

- **A wanted stream rests** once the application has had all that it is listed with, and regular work keeps to the rest (`subscriber/streams/set.rs`). A resting stream's freshness is one time for a whole run of streams (`listings.rs`).
- **A list of over 256 streams gets one page a beat,** with the streams that are new, and a digest of those that moved in 300 ms. Digests now show holes, where they served only freshness. A desk that has missed them all sends a Lookup,
  and the publisher goes through the list at its old pace, by multicast. A recap by unicast was rejected on arithmetic: after a shared cut it costs a thousand times as much. No packet changed.
- **The slow page is the backstop.** It checks each resting stream that it lists, and a debug build panics if one has work to do.
- **A publisher** keeps a set of the streams that moved and a heap of their oldest messages. It goes through a long list for its map once in 100 µs for each stream, or when the load doubles or halves.
  A long list moves only if the *last* review's layout is still cheaper at the present rates, since one fitted to thousands of quiet streams fits their noise.
- **Succession** leaves out epochs that ended before any namesake in play was born. A review with 840 of them took 527 µs, and then 125 (busy machine, one run each). The other changes were measured only together.

Real processes on six cores, 1% loss, two publishers and three desks, 10,000 messages a second for 8 s, one run each. CPU is for each second under load.

| | Delivered | Longest wait | Desk's core | Publisher's |
|---|---|---|---|---|
| 100,000 topics, stock buffer, before | 27,951 of 240,000 | for good | 88 to 99% | 20 to 34% |
| The same, after | all | 365 ms | 10 to 38% | 15 to 49% |
| The same, default buffer, on a later build | all | 145 ms | 5 to 16% | 7 to 24% |
| A desk wants 300 of 100,000 | all | 141 ms | 4 to 17%, 82 MiB | 8 to 39% |
| A desk wants 300 of 2,000 | all | 124 ms | 6 to 10%, 4 MiB | 13 to 26% |

The aims were 50 ms, a tenth of a core, and the last two rows within a fifth of each other. **They were missed.**

Short lists behave as before: 2,000 small seeds gave the same counts of deliveries and notices. With every list of two streams treated as long, and pages of two streams, 4,000 seeds had no new failure, and the backstop found nothing (simulated).

**What is left.**

- One message on each of 65,000 new topics within a second, with a stock buffer, still lost 13,205 of 195,000, with notices (real, full cores, one run). It has since been [traced](bugs/many-topics-never-current.md).
- A desk learns and keeps every name. About half the topics were called `Behind` once in those runs, probably while the first round of the list took its 0.7 s.
- A watcher still goes through all its topics at each review, the monitor through all that are behind, and each review through every epoch.
- Topics could not end. [Now they can](retiring-topics.md).

## Many desks

Counted by kind with 135 subscribers on four cores, the first second has 28,000 hellos for 5,400 pairs. Publishers get no more of the cores than any desk, so they send half their heartbeats and answer few hellos.
Desks then knock, up to 15,000 times a second. With 69 subscribers the lateness also made lanes cheapest, and the 40 publishers merged their lanes anew 200 times a second, each time with every listener's leaves and joins.

| Tried, and not kept | Lost of about 170,000: 69 subscribers on four cores, 6 s, one run each |
|---|---|
| Nothing | 78,490 |
| A feed of under 250 messages a second never merges its lanes | 0, but up to 6.7 s late |
| That, and a crowd of new publishers beats at the usual pace and waits before its first map | 9,658 |
| Those, and a desk that is woken late naps | 5,121 |

Runs vary so much that only the first step is likely to be real. In a scenario the waiting cut the groups that a desk leaves from 16 to 0.
**At full size neither made a difference.** With 1,080 subscribers on 32 cores, in turn, 6cee3c09 lost 81, 74 and 69%, and with the first two changes 81, 69 and 74%. Every run ended with gaps unsettled, and with 7 to 613 findings of an old screen that passed for live, which were not traced.
Over half of the publishers opened the bus late, by up to 15 s, so the collapse begins before any message.

[What followed](many-desks.md).

    lineside-lab run workloads/peak.toml --net multicast --rate-div 1000
