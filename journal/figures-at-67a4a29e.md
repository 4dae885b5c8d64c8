> Superseded by [the present figures](../docs/performance.md).

# Figures: 72cf84a4 ("old") against 67a4a29e ("new"), with 13 subscribers

The question was whether the new merge, control plane and catch-up had cost the loaded bus anything. No run shows that they had.
[Pacing requests](request-pacing.md#where-it-stands) has the runs with 540 and 1,080 desks.

These are real runs of release builds on 32 cores of AMD EPYC, in turn, of all 20 s of `workloads/peak.toml` with `--net multicast --desk-div 100`. Times are in ms.
The last column is the core-seconds that the host withheld during both of a round's runs, of about 2,100.

| Rate | Build | Seed | Lost | p50 | p99 | Worst desk's p99.9 | Freeze at the start | Later freeze | Withheld |
|---|---|---|---|---|---|---|---|---|---|
| 1/10 | old | 5957 | 0 | 3.6 | 35 | 49 | 118 | 106 | 93 |
| | new | 10792 | 0 | 2.0 | 5.2 | 10.6 | 140 | 23 | 73 |
| | old | 32087 | 0 | 2.6 | 33 | 46 | 208 | 98 | 25 |
| | new | 226 | 0 | 1.7 | 4.0 | 7.5 | 109 | 21 | 7 |
| | old | 25412 | 0 | 1.9 | 32 | 47 | 141 | 117 | 1 |
| | new | 24185 | 0 | 1.6 | 3.3 | 5.1 | 41 | 19 | 5 |
| 1/3 | old | 19006 | 1,926,245 | 534 | lost | lost | 4,641 | lost | 93 |
| | new | 1506 | 0 | 4.0 | 120 | 263 | 1,170 | 1,053 | 73 |
| | old | 21442 | 0 | 15 | 8,275 | 9,473 | 3,898 | 9,542 | 25 |
| | new | 11976 | 0 | 3.4 | 55 | 226 | 1,350 | 1,054 | 7 |
| | old | 23994 | 0 | 2.9 | 1,254 | 3,605 | 1,046 | 3,832 | 1 |
| | new | 6700 | 0 | 3.4 | 48 | 138 | 1,028 | 780 | 5 |

At a tenth of the rate, [b69ed894](figures-at-b69ed894.md) had 11 to 15 ms on another day, so the gain since then is not shown by a run in turn. A new desk takes 0.43 to 0.46 of a core at that rate, and an old one 0.35 to 0.37.
At a third, every new run still fails the lab's limit on freezes.
