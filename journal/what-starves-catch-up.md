# What starves catch-up at the publisher

Three ways in which desks were sent far less than they asked for, on links with room. [Stalls and bad cables](stalls-and-bad-cables.md) covers those in which they asked for too little.

## A crowd's small debts

**The problem.** On 240 virtual machines with 1,080 desks, at a twentieth of the peak rate, most desks froze for 9 s (real). One thin feed answered 33,000 fetches with 66 to 190 packets a second, and was still paying 6 s after the feeds had stopped.

**The cause.** Paths stalled for longer than lanes keep their packets, so chance losses had to be fetched. Hundreds of desks each lacked a packet or two. A crowd with only small debts was held to half a feed between them all,
because such debts never test the speed. 66 packets a second is half of `LEAST_FEED`.

`workloads/savable/stalling-crowd.toml` shows it in the simulator: the shadows' speed stays at 0.50. Pausing the desks did not, since their sockets kept the packets and their NAKs were in time.

**The change.** A hole that has waited 75 ms beyond a round trip lifts that limit, unless loss is above the usual or a policer is known.

| One seed of 8 s, ms | p99 | p99.9 | Longest freeze |
|---|---|---|---|
| Before | 647 | 1,384 | 2,427 |
| Lifted after 250 ms | 412 | 693 | 1,332 |
| Lifted after 75 ms (chosen) | 215 | 405 | 904 |

On three seeds of 5 s, the worst desk's p99.9 fell from 1,690 to 2,160 ms to 840 to 1,040. A stall there lasts 250 ms, and makes the round trip 240. The machines have not been run again.

The same runs showed a fetch costing its publisher 0.2 to 0.6 ms. By reading, two loops were quadratic in its holes. They are now linear, which was not measured.

## A full core

**The problem.** In the script `desk-with-peers-slows-anothers-catch-up`, a cut of 2 s took over 2 s more to pay, and at times cost messages (real). The desk without multicast was blamed.

**The cause.** The desk saw no congestion, asked for 2.5 feeds, and got about half of one. The publisher was sending 65,000 live packets a second for 80,000 messages, which filled its core.
It would have taken a longer linger for late wake-ups, but a thread that never sleeps has none. The second desk only halved what was left.

**The change.** A publisher that has not been idle for 100 ms takes step 3, if desks are fetching and lanes have most of its turns. The oldest message was then 2.3 s old (one run), against 3.6 to 4.2 s (three runs).
In the simulator, with a send that costs 150 µs, a cut of 2 s is paid in 1.3 s against 2.5 (one seed).
It does not if its link is the limit, or if catch-up itself fills the core: the linger would then delay every desk and free little.

## Copies

[A feed that had fallen behind stayed behind](bugs/a-feed-that-falls-behind-stays-behind.md) beside unicast copies. The first half of e21b98bc is now taken.

| `copies-keep-a-paused-feed-behind`, one real run each | The healthy desk's worst delay in each 4 s, ms |
|---|---|
| Before | 105, 1,045, 1,831, 2,966, 4,211, 4,692, 4,602 |
| After | 96, 1,018, 255, 57, 69, 70, 58 |

The desks without multicast are a window behind either way: the feed takes 70% of the link, and their three copies would take 210%.

Its test then still lacked 425 messages where 350 are allowed. Repairs of the dropped copies took a quarter of the link whenever lanes were on time for a moment, so those are now refused too.
The second half of e21b98bc is rejected. It let a gentle pacer hurry unless a desk had lately fetched, and its test passes without it now that desks do not take stalls for a queue.
