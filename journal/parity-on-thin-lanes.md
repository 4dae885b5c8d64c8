# Parity on thin lanes

This follows [repair with a thousand desks](repair-at-scale.md). Figures are simulated, one run each, unless they say otherwise. *Before* is 8dc3eda5. Times are in ms.
*Bytes* are those that a publisher sends for a byte of payload, after the warm-up. A desk's are for a byte that it wants.

## The problem, and how we knew

On many machines, at a twentieth of the peak's rate, publishers sent 3.2 bytes for a byte of payload. In two real runs that was 1.2 of data, 1.5 to 1.7 of resends, 0.1 of parity, 0.2 of catch-up and 0.1 of control and probes.
At the end of those runs, 6 and 19 of the 40 publishers were in congestion mode.

`workloads/hard/slow-crowd.toml --packet-cost 8 --wake-us 20` is one such publisher with its real lanes and audience, and runs in 20 s. It sent 2.74: 1.39 of data, 0.72 of resends, 0.32 of probes and 0.25 of parity.
The simulator has no late wake-ups, so its publisher stays at linger step 0, where real ones are at 2 to 4. We forced those steps in some trials.

Parity seldom went ahead, for three reasons:

1. It needed five packets in 50 ms, and half of the traffic is on lanes with two to four.
2. NAKs turned it on, and it then silenced them. So it held them at 0.4 for each packet at best.
3. It counted only the NAKs of desks that had found their paths to stall. On a path that is only slow there was none, and publishers sent 4.4 bytes.

## The limit

A lane sends `B` bytes in the time that a loss may wait. In `n` packets that costs `100 n` bytes of headers, and one symbol of about `1.5 B / n + 100`. The least is at `n = √(1.5 B / 100)`.
For a thin lane of 100 messages a second, and 50 ms, that is four packets and 1.8 bytes a byte. A busy lane needs 1.3. Over the peak's lanes that makes **about 1.65, however large the audience.**
Only a longer wait or thicker lanes can lower it. The limit for the tail is the same world with no loss: 37 at p99, and 107 at p99.9.

## What we built

- **Scouts are the sample** (`publisher/live/sample.rs`). They are drawn at random and ask at once, whether or not parity will follow. Their number gives the loss, and their `echo` the round trip with all its stalls. It needs nothing new from desks.
- **A block may take as long as a slow answer would,** and on a thin lane two packets will do (`publisher/live/blocks.rs`). A timer ends it, and the symbol takes the place of the lane's probes.
- **Such a lane's packets wait for an eighth of that time to fill.**
- **A lone scout gets no resend** while the block is open.
- **In congestion mode a block may take twice as long.**
- **A publisher whose NAKs would take a quarter of its thread uses blocks of 4 ms** on any path.

| | Bytes | A desk's | NAKs a second | Publisher's core | Packets at a desk | p50 | p99 | p99.9 |
|---|---|---|---|---|---|---|---|---|
| `slow-crowd` with no loss | 1.75 | 2.44 | 0 | 0.31 | 3,109 | 6.8 | 37 | 107 |
| Before | 2.74 | 2.76 | 2,205 | 0.40 | 3,302 | 6.9 | 46 | 114 |
| **After** | **1.81** | 2.40 | 666 | **0.17** | 1,563 | 8.1 | 41 | 109 |
| The first trial, with blocks of about 35 ms | 1.77 | 2.33 | 660 | 0.17 | 1,517 | 8.1 | 45 | 113 |
| ... without the longer linger | 1.81 | 2.34 | 911 | 0.24 | 1,844 | 6.8 | 46 | 116 |
| ... with resends for scouts | 1.83 | 2.33 | 634 | 0.17 | 1,521 | 8.1 | 45 | 115 |
| Step 3, with next to no blocks | 3.90 | 1.94 | 4,472 | 0.32 | 1,308 | 9.8 | 42 | 115 |
| ... with blocks | 1.79 | 2.38 | 525 | 0.15 | 1,343 | 9.8 | 42 | 109 |
| ... of 50 ms | 1.71 | 2.24 | 496 | 0.15 | 1,260 | 9.8 | 49 | 116 |
| Congestion mode, with no blocks | 4.66 | 2.19 | 2,762 | 0.22 | 653 | 11 | 53 | 140 |
| ... with blocks as long as at other steps | 2.26 | 2.40 | 890 | 0.14 | 714 | 12 | 53 | 139 |
| **... twice as long** | 1.81 | 2.38 | 571 | 0.13 | 708 | 11 | 57 | 133 |
| ... four times | 1.46 | 2.37 | 330 | 0.12 | 697 | 11 | 87 | 184 |
| The same delay with no stalls: before | 4.44 | 2.44 | 6,662 | | 3,157 | 4.8 | 16 | 17 |
| **... blocks of 1.25 round trips** | 2.07 | 2.75 | 454 | | 2,061 | 5.8 | 12 | 19 |
| ... of 2 | 1.95 | 2.59 | 370 | | 1,889 | 5.8 | 16 | 27 |

On many machines, with this and the other changes to recovery together, publishers sent 1.90 bytes, and the worst desk's p99.9 was 1.5 times the worst path's (real, one run).

**By itself this did not improve the worst desk's tail.** In `slow-crowd` its p99.9 was 195 before and 192 after, against 185 with no loss. Chance loss was never most of it.
With three racks behind a starved relay (`stalling-fabric-small`), the first trial took the bytes from 4.8 to 3.7 over the whole run, and the worst p99.9 from 602 to 520. What is left there is runs of packets, resent to each desk of a rack.

**Real, on one machine,** over the fabric: one publisher of 1,000 messages a second, 120 desks at 2% loss, 7 ms each way, and five or six cores. There were three runs of each, in turn, before the last three fixes below. Bytes are for the whole run.

| | Bytes | NAKs | p50 | p99 | p99.9 | Worst desk's |
|---|---|---|---|---|---|---|
| Before | 2.89, 2.61, 2.55 | 6,900 to 7,500 | 9.2 to 10.6 | 34, 41, 41 | 72, 85, 82 | 191, 176, 172 |
| After | 2.07, 2.08, 2.09 | 2,700 to 2,800 | 11.3 to 12.9 | 43, 40, 36 | 92, 84, 77 | 178, 130, 189 |

With 45 real desks at 3% loss behind a switch that delays packets, every message came in order, with 51845137 at either end.

## The full rate on a quick network

A NAK is answered in a fraction of a millisecond there, so parity costs latency until the publisher is short of time. This is `one-publisher` with `--packet-cost 2`, at which a NAK and its answer cost 10 µs, as they really do.

| A block may take | Bytes | NAKs a second | Publisher's core | Packets at a desk | p99 | p99.9 |
|---|---|---|---|---|---|---|
| **No time** | 3.07 | 43,700 | 0.59 | 9,580 | 1.5 | 2.7 |
| 2 | 2.93 | 41,000 | 0.57 | 9,570 | 1.5 | 2.8 |
| 4 | 1.60 | 6,900 | 0.24 | 10,275 | 2.9 | 5.1 |
| 8 | 1.44 | 4,400 | 0.21 | 9,748 | 5.8 | 9.3 |
| 16 | 1.35 | 3,400 | 0.16 | 7,209 | 11 | 17 |

The tail outranks CPU and bytes, so **the average publisher keeps its resends,** and 4 ms begins at about 62,000 NAKs a second, or fewer where they are measured to cost more. Beyond that it wins on every count, or nearly:

| Before, and after | Bytes | NAKs a second | Publisher's core | p99.9 | Worst desk's |
|---|---|---|---|---|---|
| 440 desks on busy lanes | 5.94, 1.47 | 73,200, 4,900 | 0.42, 0.08 | 0.9, 1.0 | 7.9, 7.5 |
| The peak's busiest publisher, with `--packet-cost 2` | 1.53, 1.37 | 19,100, 10,900 | 0.52, 0.44 | 9.6, 6.6 | 27, 14 |
| `lossy-thousands`, seeds 1 and 2 | 9.8, 10.0; 10.2, 10.2 | 83,000 in all four | 0.40, 0.41; 0.40, 0.42 | **6.5, 10.3; 5.9, 11.7** | 124, 172; 148, 143 |

The last is still at the hard limit, and some of its lanes now wait 4 ms as well. It ends before desks have reported their loss, so its blocks are too long for 5%. We did not run it for longer.

## Not taken

**Parity across lanes.** A symbol is of use only to a desk that hears all of its lanes. We computed this from the peak's interests, with 187 listeners for the average message, and did not build it.
Joining each lane with the most similar one leaves 0.56 resends for each packet, four lanes leave 0.91, and all leave 1.64. A lane's own parity leaves under 0.1, and costs 0.35 in all, so even pairs lose.

**Fewer, thicker lanes.** With 13, 7 and 3 groups in place of 25, the first trial sent 1.67, 1.55 and 1.26 bytes, and a desk got 2.81, 3.19 and 3.52 in place of 2.33. By the same computation, the peak's desks hear 1.3 times what they want with 22 lanes a publisher, 1.7 with 11, 2.2 with 6, and 4.0 with one.
So 1.5 costs every desk and relay about half as much again, and those are what overflow. A site with wide links can choose that with `groups`.

**Holding a repair, so that one symbol answers many NAKs.** By arithmetic it sends at least as many symbols, since some desk loses a packet of nearly every block. It keeps the NAKs, and adds their round trip to the wait. [An earlier trial](parity.md) agrees.

These were built, and are in the history under subjects that begin with "Try":

| Trial | Result |
|---|---|
| A flag on a block's last symbol, so that desks ask at once for what it has not mended | p99.9 of 25.2 against 26.7 with blocks of two round trips, and no gain with shorter ones |
| The second of two losses is asked for when the first would have been | 18.7 against 18.8 |
| Two symbols within the patience, where many desks lose two packets of a block | No change in bytes |
| A patience that grows with the load of NAKs, without bound | `lossy-thousands` had a p99.9 of 43 to 68 |
| Block lengths from the scouts' loss | It is a mean, so a few lossy desks would tax the rest. It also reads low with short blocks, since the symbol often comes before a gap is seen |

## What it costs

- **A desk's link carries up to a quarter more** where publishers already linger, and so sent few probes: 2.38 against 1.94 at step 3. Relays carry that too. On a single thin lane it can be 0.7.
- The median rises by an eighth of the patience at most, and by 1 to 2 ms in these runs.
- A lane with under 40 listeners, and a bus with no loss, send the same packets as before, unless the old rule had given them parity. The wire has no new field.
- Such a small lane has lost that parity. With 21 desks at 5% loss on a path that jitters by 50 ms, there are now 2,200 resends for 1,946 data packets.

## Wrong guesses, and bugs on the way

- **That parity would shorten the tail.** See above.
- **That a block can end at its lane's last turn.** If it has less time than a round, that turn has passed. In congestion mode a symbol then followed every packet, as far as the share allowed.
- **That parity does no harm in congestion mode.** Three ports with a twelfth to spare fell behind 62 times in 6 s, and never without it. A full link now turns blocks off on its lanes.
- **That `width` shows such a link.** One desk among 800 took its link for filled, having had few long packets, and turned parity off for all. It now counts only in congestion mode, or with a complaint.
- **That repeats need not back off for parity.** Among few listeners, patience only means that the publisher is short of time, and two tests of overload failed.

## What stands in the way

- **1.5 bytes** needs thicker lanes or a wait of about 200 ms, as the tables show.
- **When every desk is cautious** there are no scouts to sample, and thin lanes in congestion mode still starve on their share of 0.12. The real desks behind the delaying switch fell into that in about half of the runs, before and after, and most were then told `Behind`.
- A single narrow host cannot bring congestion mode, so parity is tried on its lanes again 10 s after each complaint. A policer gives no `width` at all. Neither was run beside a crowd on a slow path.
