# What the fixes of 0.3.0 cost

At a million messages a second, no cost shows. **With 540 desks, the longest freeze was worse in two runs of three:** 1.7 and 1.8 s, where the old build's worst was 1.1 s. No run lost a message or broke a promise.

## How it was measured

All figures are **real,** from processes on kernel multicast, on a machine of 32 cores that ran nothing else. It was a virtual machine, so its host could withhold CPU time.
The old build is 51845137, and the new one is 4ff3f303. Later fixes are not measured. Each had default settings, 40 publishers, 1% loss at every desk, and the workload's own seed and length of 20 s.

```sh
make lab
target/release/lineside-lab run workloads/peak.toml --net multicast --rate-div 3 --desk-div 100 --json fast.json
target/release/lineside-lab run workloads/peak.toml --net multicast --rate-div 1000 --desk-div 2 --json many.json
```

The builds took turns, the old one first, three times each with no warm-up. Each cell has all three runs, in order.
CPU is the mean process's, over the whole run. A desk's includes the lab's checker, which is stricter in the new build. The withheld time is the steal time in `/proc/stat`, over the whole command.

## A million messages a second to 13 subscribers

| | 51845137 | 4ff3f303 |
|---|---|---|
| Lost at healthy desks, of 35.4 million | 0, 0, 0 | 0, 0, 0 |
| Broken promises | 0, 0, 0 | 0, 0, 0 |
| Median latency, ms | 1.9, 2.0, 2.0 | 1.9, 1.9, 2.2 |
| p99 of all desks, ms | 4.8, 4.9, 5.2 | 4.7, 4.6, 5.5 |
| Worst desk's p99.9, ms | 77, 12, 8.9 | 8.7, 11, 8.4 |
| Longest freeze at the start, ms | 137, 84, 96 | 94, 188, 96 |
| Longest freeze after it, ms | 93, 28, 25 | 28, 21, 19 |
| A publisher's CPU, ms a second | 486, 483, 491 | 483, 488, 466 |
| A desk's CPU, ms a second | 431, 426, 435 | 428, 436, 427 |
| Withheld by the host, core-seconds | 5.5, 8.2, 2.3 | 3.4, 2.1, 22 |
| The lab's exit code | 0, 0, 0 | 0, 0, 0 |

We claim no gain. The old build's own runs differ by more than the two builds do, and its worst was the first run on a new machine.

## 3,000 messages a second to 540 subscribers

| | 51845137 | 4ff3f303 |
|---|---|---|
| Lost at healthy desks, of 4.6 million | 0, 0, 0 | 0, 0, 0 |
| Broken promises | 0, 0, 0 | 0, 0, 0 |
| Median latency, ms | 6.1, 6.7, 6.1 | 6.4, **8.6,** 6.8 |
| p99 of all desks, ms | 25, 27, 24 | 26, **54,** 27 |
| Worst desk's p99.9, ms | 157, 174, 176 | 155, 159, **277** |
| Longest freeze at the start, ms | 916, 1,085, 678 | **1,717, 1,793,** 963 |
| Longest freeze after it, ms | 991, 582, 304 | **1,185, 1,270,** 550 |
| A publisher's CPU, ms a second | 63, 64, 61 | **67, 67,** 64 |
| A desk's CPU, ms a second | 32, 31, 33 | 33, 30, 32 |
| Withheld by the host, core-seconds | 3.1, 2.8, 0.7 | 1.3, 2.0, 0.7 |
| The lab's exit code | 3, 3, 3 | 3, 3, 3 |

Bold figures are clearly worse than the old build's worst. The exit code 3 means that a healthy desk froze for over 250 ms, so both builds miss that limit in every run.

The new build's freeze was the longer one in each of the three rounds, and its publishers used about 6% more CPU at the median. The host withheld no more from it, so that is not the cause.
Three runs do not prove a regression: at 515eb14c, on other seeds, the freeze at the start ranged from 0.8 to 2.6 s. The cause is not traced. The next step is more runs of this load alone, and a bisection if the difference holds.
