# The new recovery on real processes

The new recovery had only been simulated, or run on overloaded cores, where it seemed slower than f6e956b (*old*). So both were run in turn, three times each, on a 32-core virtual machine that ran nothing else.
**It lost nothing where old lost nothing, but its tail is longer, and a full desk costs more.** Every run is below, in order. Times are in ms. Cases that need few cores ran side by side, on cores of their own.

## The lab, at 6a50d6c9

    lineside-lab run workloads/one-full-desk.toml                        # on 14 cores
    lineside-lab run workloads/peak.toml --rate-div 10 --desk-div 100    # on 32

All twelve runs kept every promise. The new lab gives p99.9 with and without the feeds' start, and its p99 is without.

| `one-full-desk` | Old | New |
|---|---|---|
| p99 | 1.10, 1.05, 1.10 | 1.20, 1.19, 1.25 |
| p99.9 | 1.6, 1.9, 1.5 | **3.3, 2.8, 2.9,** and 20, 20, 24 with the start |
| Freeze | 61, 62, 61 | 26, 26, 30 |
| The desk's cores | 0.43, 0.41, 0.45 | **0.50, 0.49, 0.53** |
| A publisher's | 0.57, 0.54, 0.58 | 0.60, 0.59, 0.60 |
| The desk's packets a second | 81,000 | **99,000** |

| `peak` | Old | New |
|---|---|---|
| p99 | 16, 15, 15 | **33, 27, 34** |
| p99.9 | 21, 21, 22 | **44, 41, 47** |
| Freeze | 134, 153, 124 | 112, 120, 116 |
| A desk's cores | 0.36, 0.38, 0.37 | 0.37, 0.39, 0.36 |
| A desk's wire bytes over payload | 1.97, 2.08, 2.04 | 1.66, 1.73, 1.66 |

`lineside pub --count 1000000`, of 240 bytes to one `sub` on loopback, ran six times on four cores, and everything came. Old took 1.6 to 2.5 s of CPU and ended after 10.5 to 10.6 s, of which 10 are its close.
New took **2.5 to 2.9 s** and ended after **11.5 to 11.8 s.** That was not traced.

Old has no second LAN. These are of `workloads/two-lans`, on 14 cores, where each publisher took 0.9 of a core or more. Nothing was lost, and the freezes were not traced.

| | p99.9 | Freeze | Verdict |
|---|---|---|---|
| `desk-loss` | 161, 3.4, 3.0 | 194, 28, 53 | Passed |
| `desk-a-fails` | 2,175, 325, 32 | **2,216, 348, 641** | **Failed,** for 12 late notices of a dead LAN, and then late twice |
| Again, with the build below | 12, 40, 33 | 49, **253,** 36 | Passed, late, passed |

## The scenes, and all 1,080 subscribers

Here *new* also had a first version of the change that cuts what each pair of a desk and a publisher costs, and a trace. Each side ran its own `outside/run`, on six cores.

| Healthy desks' p99.9 (and longest) | Old | New |
|---|---|---|
| `control`, with no fault but 1% loss | 4, 6, 4 (26) | **50, 30, 46** (88) |
| `pub-faults` | 6, 9, 6 (26) | **44, 35, 38** (147) |
| `bad-port`, which both fail | 70, 78, 78 (162) | **78, 182, 164** (260) |

`peak.toml --rate-div 1000` **still collapses.** Old lost 72% in one run, and new 46, 54 and 52%. Both left about 1.5 million gaps unsettled.
New also had 199, 32 and 467 findings under "An old screen never passes for a live one", where old had none. That row counts false alarms too, and the kinds were not kept.

## Why the tails are longer

**The first guess was wrong:** that publishers go to the cheapest price for no reason. They do go to it in `peak`, where the trace gave a p99.9 of 45, 42 and 42. But the votes come from desks whose own sockets have a queue, and the machine needs the saving.

| Taken out | `peak`'s p99.9, one run | `control`'s p99.9 |
|---|---|---|
| Nothing | 41 to 47, above | 23, 9, 38 |
| Votes for a queue of under seven steps | 48 | 37, 37, 37 |
| The cheapest price | 337 | 27, 42, 20 |
| Caution | | 14, 6, 6 |
| Both | 1,674 | 6, 6, 16 |

So in `peak` the tail is what the cheapest price costs on a machine that is short of CPU. Old carried the same load with half the tail. That is open.
A vote in a feed's first 1.5 s holds the price for a minute, as happened to all four publishers in two runs of `desk-a-fails`.

In `control` the cause is caution. A burst takes about a millisecond to send, so its last packets always find the delay near its longest. One chance loss among them passed for an overflow, 8 to 24 times in a run.
Caution grows with the time from the first sign to the last, so two such losses a second apart made a desk wait up to 50 ms before each NAK.

## One chance loss is no overflow

If a path has lost a packet with no queue at all in the last 2 s, one loss near the longest delay is excused.

The simulator shows the bug with 24 desks on ports of 100 Mbit/s, 8,000 messages a second in ticks of 5 ms, and 1% loss. In seven seeds, four of them fresh, the worst desk's p99.9 went from 30 to 48 ms to 4.8 to 5.8.

| Real: healthy desks' p99.9 | At 1ca2a3d3 | With the mend |
|---|---|---|
| `control` | 41, 20, 33 | 7, 7, 7 |
| `more-tight-control` | 32, 14, 4 | 7, 4, 4 |
| `multicast-fails` | 32, 33, 26 | 9, 28, 6. The first **failed,** for a faulty desk that was 836 ms late |
| `bad-port` | **108, 157, 107** | 41, **152, 124** |
| `pub-faults` | **403, 684,** 15 | 14, 32, **716** |

Bold runs failed. No healthy desk lost anything. So `bad-port` has another cause, and so has `pub-faults`: in each failure the worst message was p1's, at about 14 s, though its last fault ended at 10.5 s. Neither was traced.
