# Why the new recovery was held back a second time

It may replace the old only when it is at least as safe. These are the checks that its authors did not run themselves. [Its own entry](data-plane-status.md) has the tests, the random worlds and the next steps.
*Old* is the recovery of f6e956b.

## The decision

It was held back. It now loses less than the old on workloads that its authors have not seen. But tests that passed still fail on it, it gives more notices late, `peak` has grown worse, and real desks with no fault wait longer.

To land a part was considered and not tried. The ration of requests, the price and the pacer read each other's state, and the [control plane's changes](control-plane.md) were written on top of them.

**It has grown back,** as [the last rewrite](one-recovery.md) did: from 4,773 lines and 152 constants to about 6,100 and 216, where the old has 6,800 and 192. Four people each mended their own list of failing tests at once.
That took the failures from 77 to a handful, and made six of them into expected failures. But one person's mend often broke another's test, and nobody's quick check included `peak`.

## Held-out workloads

Fifteen, simulated, one seed each. They are in the history at 9e88979c, under `workloads/held-out/`.

| | Old | 9422939f | b778e84e | 0f0e527b | 98c0ef62 |
|---|---|---|---|---|---|
| Workloads in which a desk with no fault loses | 6 | 4 | 3 | 2 | 3 |
| Messages lost at such desks | 25,190 | 545,738 | 71,308 | 28,614 | **9,453** |
| Messages lost in all | 2,883,160 | 4,746,223 | 4,285,425 | 3,232,486 | **1,795,996** |
| Violations | 14 | 1,092 | 69 | 51 | **86** |

The first step is mostly the [ration of requests](way-back.md). The 69 and the 86 are all late notices, in one workload with hopeless ports.

| At 98c0ef62; old, then new | Lost with no fault | Longest freeze after the start, ms |
|---|---|---|
| A thin way back; a bloated one | 18,609, 0; 2,613, 606 | for good, 4,553; for good in both |
| A site behind a policer | 1,007, 0 | for good, 592 |
| Publishers behind a policer, with other troubles | 13, **8,626** | for good in both |
| Quick ticks; slow ticks | 0 | 4,512, 166; 343, **1,299** |
| 5% loss, steady; with a surge | 0 | 54, **99**; 501, **1,341** |
| A route that flaps | 0 | 319, **1,189** |

**The set is partly spent.** The authors never saw the files, but were told three times which kinds of world did worst, and wrote their own of those kinds. The last judgement needs new workloads.

## `peak` at full size

Simulated for 3 s, which is under a window, with the workload's seed. Each ran three times, with the same figures. Nothing was lost in 1,370 million deliveries.

| | f6e956b | db017e81, old | 3aa5074e, new | 1acd12ff, new | Target |
|---|---|---|---|---|---|
| p99 of all, ms | 1.67 | 1.67 | 1.01 | 11.2 | |
| p99.9 at the worst desk, ms | 16.5 | 18.8 | 7.7 | **32.2** | 1.5 |
| Freeze at the start, and later, ms | 243 in all | 246, 107 | 70, 20 | 198, 153 | 120, 50 |
| Bytes a byte at desks | 2.03 | 2.03 | 1.54 | 1.58 | 1.55 |
| A desk's core: mean, most | 0.42, 0.54 | 0.42, 0.54 | 0.46, 0.61 | 0.46, 0.61 | 0.45 |
| A publisher's | 0.10, 0.19 | 0.10, 0.18 | 0.37, 0.59 | 0.32, 0.54 | 0.6 |

## On real processes

Scenes of `outside/run` with `STRICT=1`, once each on six cores. The rest of the machine was busy, and at times other work strayed onto those cores, so small differences mean nothing.
Figures are the worst healthy desk's p99.9 in ms, where 50 is allowed. No run had a duplicate, a wrong message or a silent gap.

| Scene | Old, at 15825c6e or ad094471 | 3aa5074e | 27d46ed7 |
|---|---|---|---|
| `control`, with no fault | passed | 73 | 37, 39, 65 and 97 |
| `pub-faults` | passed | 650 | **622**, and a false `Silent` |
| `desk-faults` | passed | 160 | 75 |
| `multicast-fails` | passed | 373 | 51 |
| `bad-port` | 71 | 218 | **258** |
| `rack-2x-bad-port` | passed | 234 | passed |
| `tight-short-queue` | passed | 3,110 | passed |
| `tight-multicast-lost` | 482, starved | 10,202, and **2,276 lost** | 339 |
| `tight-cut-in-turn` | passed | 231 | 164 |
| `long-pause-busy` | 1,558 | 10,157 | 1,490 |
| `fits-busy` | passed | 69, and a wait of 5,489 | passed |
| `over-budget` | 321 | 2,266 | 1,079 |
| `naks-outages`, requests a loss | 16.5 | 30.1 | 18.8 |

At 3aa5074e, `past-the-window` lost 22,551 messages that could have been saved, and `tight-small-holds` 17,057. Neither was run again.

**`poll` can return 0.1 to 0.7 s late** at desks that end a long catch-up: in six scenes at 3aa5074e that were not starved, with four or more desks to a core. [The old recovery shows it too](outside-runs.md), less often.
The likely cause, from reading alone, is that `deliver_held` copies a stream's whole backlog into the inbox in one call. It is not mended. Runs could become the inbox's chunks with no copy.

It has since been [judged again](the-third-judgement.md).
