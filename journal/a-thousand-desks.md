# A thousand desks, and the full load, on many machines

## The questions

The control plane and catch-up were rebuilt after [the last runs on many machines](where-the-time-goes.md), in which 1,080 subscribers collapsed at a tenth of the rate.
One machine's 32 cores cannot carry that many at a hundredth of it, nor more than a few desks at the full rate. So two questions need many machines:

- **All the desks.** Do 1,080 subscribers lose nothing at a fifth of the rate, with 1% loss, and how current are they?
- **All the load.** Do 50 or more lose nothing at 3 million messages a second?

Each is asked again while a tenth of the desks' machines and two publishers' machines are killed, paused and cut off.

A rehearsal on 30 machines comes first, with a tenth of the desks. It also asks how much of the fabric's CPU is the lab's own doing, and how the last release compares.

Both questions are asked a second time, since [overload no longer spreads](overload-that-spreads.md) in smaller worlds, and again after a rehearsal.

## The second answers

**Both aims are still missed, and the fixes made no difference that these machines can show.** No run had a wrong, repeated or reordered message.

- **1,080 subscribers lost nothing at a twentieth of the rate with the release build, and 1.3% at a tenth.** On the same machines, 6f2abfd8 lost 0.27% and 1.5% at a tenth.
- **54 subscribers at the full rate lost 14%,** as before. Catch-up was 36 GB, where it had been 58, beside 24 GB of data.

We used the best 202 or 184 of 236 machines, with the sizes and commands of [the first large runs](#the-large-runs). Hosts took a sixth to a quarter of the mean machine's time, and up to 69% of the worst's.
The rows are in the order of the runs. *Quick* is a build without link-time optimisation, in which desks took about a quarter more CPU. The release build was ready only for the last three runs.

| Subscribers | Rate | Build | Lost with no fault | Violations | p50 | p99.9 | Worst desk's p99.9 | Freeze | Fabric's p50, p99.9 | Stall |
|---|---|---|---|---|---|---|---|---|---|---|
| 1,080 | 1/10 | e346bfc3, quick | **2.2%** of 1,370 million | 43 | 26 | never | never | never | 13, 1,012 | 1,747 |
| 54 | Full | The same | **26%** of 691 million | **59,655** | 7,341 | never | never | never | 21, 623 | 1,694 |
| 1,080 | 1/20 | The same | **127,789** of 685 million | 0 | 18 | 9,733 | never | never | 7.7, 782 | 1,888 |
| 54 | 1/2 | The same | **1.0%** of 346 million | **23,420** | 11 | never | never | never | 6.5, 700 | 1,444 |
| 1,080 | 1/20, with faults | The same | **10** of 860 million | 0 | 20 | 3,595 | 6,285 | never | 8.3, 537 | The faults' |
| 1,080 | 1/10 | 6f2abfd8 | **0.27%** | 119 | 20 | never | never | never | 9.6, 334 | 698 |
| 1,080 | 1/10 | e346bfc3, quick | **0.40%** | 15 | 21 | never | never | never | 9.9, 514 | 1,052 |
| 54 | 1/3, with faults | The same | **50,737** of 286 million | 0 | 9.5 | 4,263 | never | never | 6.1, 418 | The faults' |
| 1,080 | 1/10 | 6f2abfd8 | **1.5%** | 18 | 22 | never | never | never | 11, 963 | 1,734 |
| 1,080 | 1/10 | **c41f6277** | **1.3%** | 71 | 20 | never | never | never | 10, 1,040 | 1,949 |
| 54 | Full | **c41f6277** | **14%** | **65,722** | 2,494 | never | never | never | 24, 737 | 1,633 |
| 1,080 | 1/20 | **c41f6277** | 0 of 682 million (1) | 0 | 17 | 317 | 1,658 | 2,184 | 7.9, 174 | (1) |

(1) Two publishers' machines were still busy with the run before, and joined 1.2 and 5.0 s late. One more run at a tenth was stopped as it began.

Violations were deliveries or notices that came late, but for 688 and 149 streams that the two runs at the full rate left unsettled. In those, a publisher on a starved machine fell 29 and 25 s behind its schedule, and at half the rate one fell 6 s behind.
What such a publisher had not sent by the end counts as lost. The desks' notices named 138 and 83 million messages, of the 179 and 94 million in the table.

| With faults | 1,080 at 1/20 | 54 at 1/3 |
|---|---|---|
| The killed publishers' last messages | 17,364 | 813 |
| Lost by desks or publishers that had a fault, from publishers that lived | **4.2 million,** nearly all at the desks that were cut off. That cut took up to 8.3 s, and outlasted its span by up to 1.5 s | **66,602.** That cut lasted at most 5.9 s, and perhaps only 2 |

**What stands in the way now:**

1. **A desk's core.** At the full rate the mean desk used 0.99 of a core, with the lab's checker, on machines that lose a sixth of their time. They have no time left in which to catch up.
2. **Recovery keeps a starved relay full.** At a tenth of the rate a relay sends about 0.45 Gbit/s. One to four of the 72, whose hosts took 40 to 60% of their time, sent 1.2 to 2.7 for the whole run, while others as starved carried the bare load.
   [A trace](overload-that-spreads.md#a-starved-link-that-only-some-feeds-cross) shows desks that do not yield to it. It is not fixed.

### The second rehearsals

These had 42 machines and 108 subscribers, or 50 machines and 16 subscribers at the full rate. Builds are quick, but for 72cf84a4. *Mended* is e129be82 with a fix to the lab.

| Subscribers | Rate | Build | Lost with no fault | Violations | p50 | p99.9 | Worst desk's p99.9 | Freeze | Fabric's p99.9 | Stall |
|---|---|---|---|---|---|---|---|---|---|---|
| 16 | 4/5 | With the fixes | 0 of 166 million | 0 | 7.5 | 1,591 | 2,185 | 2,304 | 96 | 257 |
| | | Without | 0 | 0 | 9.2 | 5,531 | 5,830 | 6,228 | 216 | 534 |
| | Full | With | 0 of 208 million | 0 | 9.6 | 5,958 | 8,279 | 8,760 | 226 | 455 |
| | | Without | **1.5%** | 0 | 18 | never | never | never | 206 | 398 |
| 108 | 1/5 | 72cf84a4 | **0.41%,** without four machines' records | **5,581** | 35 | never | never | never | 455 | 501 |
| | | Mended | **0.33%,** without two machines' records | 0 | 100 | never | never | never | 375 | 804 |
| | | Mended, with 32 MiB for the switches' sockets | **0.99%** | 0 | 20 | never | never | never | 950 | 1,070 |
| | 1/10 | Mended | 0 of 137 million | 0 | 16 | 1,144 | 1,907 | 2,279 | 277 | 443 |
| | 1/10, real faults | Mended | 0 of 174 million, and none from publishers that lived | 0 | 13 | 436 | 1,088 | 1,364 | 207 | The faults' |

So the large runs went no higher than a tenth of the rate with all the desks. One more rehearsal with faults is void, since we struck other publishers than its workload named.

## The first answers

**Both aims are missed.** No run had a wrong, repeated or reordered message, or passed over one without a notice. But:

- **1,080 subscribers lost nothing at a twentieth of the rate, and 0.11% at a tenth.** At a twentieth, the worst desk's p99.9 on the median machine was 114 ms, where 17fcd608 had 296, and 0d76491d had 586 on other machines.
  With machines killed, paused and cut off, healthy desks lost nothing. Other pairs did: 459 messages whose publishers lived, each with its notice.
- **54 subscribers at the full rate lost 14%,** which is worse than 17fcd608's 7%. They lost 0.4% at half the rate, and 0.02% at a third.

The machines were poor. Their hosts took a sixth of the mean machine's time, and up to 69% of the worst's. Which were worst changed from minute to minute, so two runs on the same machines are not a controlled pair.
That explains where losses begin. It does not excuse how far they spread at the full rate.

## The large runs

All are real, on virtual machines over [the UDP fabric](fabric.md), with 40 publishers and 1% loss. Each row is one run, of 30 s, or 45 s with faults. Times are in ms, and *never* means that lost messages set the figure.
17fcd608 was built with the fabric described below. Clocks put a latency out by up to 7 ms. A stall is the longest of any trunk or switch. Violations were deliveries or notices that came over a second after their window, but for 315 streams that 7a6572d8's run at the full rate left unsettled at its end.

Publishers' machines and relays had 4 cores, and desks' machines 8. **Of 256 machines we used those whose hosts had taken the least time in a warm-up:** 202 for all the desks, and 184 for all the load.
The three rows of 7a6572d8 are from an earlier set, of which only 12 relays were left out.

```sh
sed 's/^duration_s = 20/duration_s = 30/' workloads/peak.toml > peak.toml
# All the desks: 72 relays, 40 publishers' machines, and 90 desks' machines with 12 subscribers each
lineside-lab run peak.toml --net fabric --rate-div 20 --machines FILE --stripes 12 --index N --out DIR
# All the load: 90 relays, 40 and 54. The supervisors are deleted from the file, since three on a host need more than a tunnel carries
lineside-lab run load.toml --net fabric --desk-div 18 --machines FILE --stripes 30 --index N --out DIR
# With faults, in place of either file, and with the same changes
sed 's/^for_s = 5/for_s = 7/' workloads/a-tenth-of-the-machines-fail.toml > faults.toml     # add --real-faults 1,2,3,4,5,6,7,8,9
```

| Subscribers | Rate | Build | Lost with no fault | Violations | p50 | p99.9 | Worst desk's p99.9 | Freeze | Fabric's p50, p99.9 | Stall |
|---|---|---|---|---|---|---|---|---|---|---|
| 1,080 | 1/20 | cf485d21 | 0 of 685 million | 0 | 14 | 621 | 3,206 | 4,265 | 6.7, 142 | 631 |
| | | 17fcd608 | 0 | 0 | 13 | 1,971 | 7,693 | 8,099 | 7.8, 257 | 420 |
| | 1/20, with faults | cf485d21 | 0 of 860 million | 0 | 14 | 1,151 | 7,239 | 8,056 | 7.5, 391 | The faults' |
| | 1/10 | cf485d21 | **0.11%** of 1,370 million | 0 | 19 | never | never | never | 9.4, 510 | 973 |
| | | 17fcd608 | **0.28%** (1) | 0 (1) | 17 | over 9,800 | never | never | 8.8, 606 | 1,301 |
| | | 7a6572d8 | **0.06%** | 1 | 17 | 10,440 | never | never | 8.3, 473 | 1,265 |
| | 1/5 | 7a6572d8 | **Over 0.3%** (2) | 0 (2) | 22 | never | never | never | 11, 498 | (2) |
| 54 | Full | cf485d21 | **14%** of 691 million | **1,676** | 2,277 | never | never | never | 22, 705 | 1,685 |
| | | 17fcd608 | **7.4%** | **10,865** | 250 | never | never | never | 22, 610 | 1,315 |
| | | 7a6572d8, with supervisors | **10%** (3) | **19,328** | 89 | never | never | never | 16, 721 | 1,579 |
| | 1/2 | cf485d21 | **0.44%** of 346 million | **637** | 11 | never | never | never | 6.6, 537 | 1,784 |
| | 1/3 | cf485d21 | **56,578** of 230 million | 0 | 7.6 | 8,946 | never | never | 5.3, 549 | 1,168 |
| | 1/3, with faults | cf485d21 | **17,567** of 286 million | 0 | 7.7 | 4,845 | 8,877 | never | 5.4, 533 | The faults' |

(1) Three machines' records were too large to collect. Their losses were counted where they lay, and are included. The other figures leave them out.
(2) The 47 largest records were not collected, so this is a lower bound. (3) One record was not collected.

**The faults were real.** Nine desks' machines (six of the 54) and four publishers' machines lost power and came back 5 s later. As many others were then paused for 5 s, and as many again were cut off for about 5 s.
Each was scored as lasting 7 s. Among the 54, the cut may have outlasted that by 0.1 s. The full rate was not run with faults, since it failed without them.

| With faults | 1,080 at 1/20 | 54 at 1/3 |
|---|---|---|
| The killed publishers' last messages, which got their notices | 9,592 | 12,579 |
| Lost by desks or publishers that had a fault, from publishers that lived | 459. The checker says that 348 could have been saved, and fails the run | 354,234, nearly all at the desks that were cut off |

## What stood in the way

1. **Overload feeds itself.** At the full rate a desk needs about 1.0 Gbit/s, of a tunnel that carries about 1.9 on a calm host. Machines that had lost half their time fell behind in the first seconds, as they must.
   But publishers then sent 58 GB of catch-up beside 25 GB of data, and 52 of the 54 desks lost messages, even those whose hosts took nothing.
   We [found and fixed one cause](bugs/one-feeds-full-link-passes-for-jitter.md), which halved the waste on one machine. **It did not cure this.**
   [It has since been traced](overload-that-spreads.md), and neither of our two suspects was to blame: the least speed of 3 on a path that seems only to stall, and shadows that go at the quickest crowd's speed.
2. **One slow machine makes the tail.** At 1/20, the last machine's host took 68% of its time, and its worst p99.9 was 3,206 ms. The next was 425.
   Still, the fabric held that machine's packets for at most 537 ms, and the bus took 4.3 s.
3. **Repair still grows with the audience.** At 1/20, NAKs fell from 6.4 million to 2.8 and fetches from 790,000 to 87,000, against 17fcd608. But parity was 6% of the data packets and repairs 138%, and publishers still sent 3.0 bytes for each byte of payload.
4. **A paused publisher's backlog can overflow a link** that is more than about 0.7 full, since it is sent at 1.4 times the feed. In one rehearsal, four calls to `publish` also took about a second, just after such a pause.
5. **The machines.** At 1/10, some path's delay reached 300 ms at p99.9 on 40 of the 90 desks' machines. Neither aim can be shown on these without calmer hosts, or switches that do multicast.

## The rehearsals

There were 40 publishers and 108 subscribers, on 10 relays, 10 publishers' machines and 12 desks' machines, with `--desk-div 10 --stripes 10`. These are all the runs of 30 s or more, in order within each group.
72cf84a4 ran on its own fabric, which costs more, and so did the rows marked *old fabric*. The lab inflicted the faults itself, with signals and at its switches, except where they are marked *real*.

| Hosts took | Rate | Build | Lost with no fault | Violations | p50 | p99.9 | Worst desk's p99.9 | Freeze | Fabric's p99.9 | Stall |
|---|---|---|---|---|---|---|---|---|---|---|
| About 5%. Desks' machines had 6 cores | 1/5 | 72cf84a4 | 0 of 273 million | 0 | 9.0 | 5,441 | 9,216 | 9,624 | 191 | 303 |
| | | 17fcd608, old fabric | **0.90%,** on one machine | **84** | 8.4 | never | never | never | 164 | 326 |
| | | 17fcd608 | 0 | 0 | 7.5 | 69 | 105 | 398 | 45 | 169 |
| | | 17fcd608, switch's priority raised | 0 | 0 | 8.4 | 1,238 | 2,583 | 2,788 | 184 | 291 |
| | 1/5, real faults | The same | **0.18%** | **1,486** | 9.5 | never | never | never | 293 | The faults' |
| | 1/5, faults | 72cf84a4 | **0.01%** | **100** | 9.4 | 9,536 | never | never | 212 | 293 |
| | | 17fcd608, old fabric | **0.18%** | 0 | 8.2 | never | never | never | 128 | 213 |
| | Full, 9 subscribers | 17fcd608, priority raised | 0 of 108 million | 0 | 8.6 | 3,303 | 4,057 | 4,123 | 175 | 284 |
| | 1/10, faults | The same | 0 of 179 million | 0 | 8.8 | 467 | 775 | 5,542 | 136 | 241 |
| About 20%. They had 8 | 1/5 | 9fa3d4d2 | **0.73%** | 0 | 21 | never | never | never | 490 | 701 |
| | | 72cf84a4 | 0 | 0 | 13 | 3,746 | 5,355 | 5,457 | 295 | 444 |
| | | 17fcd608 | **0.54%** | 0 | 15 | never | never | never | 502 | 797 |
| | | 9fa3d4d2 | **2.1%,** on one machine | **1,659** | 13 | never | never | never | 510 | 1,007 |
| | | 72cf84a4 | **0.78%** | **2,241** | 26 | never | never | never | 412 | 1,105 |
| | 1/5, faults | 9fa3d4d2 | **0.77%** | **10,370** | 18 | never | never | never | 320 | 596 |
| | | 72cf84a4 | **2.7%** | **11,261** | 17 | never | never | never | 881 | 1,473 |
| | | 17fcd608 | **1.6%** | 1 | 20 | never | never | never | 815 | 1,088 |
| | 1/10, faults | 9fa3d4d2 | **0.04%** | 0 | 14 | 9,953 | never | never | 864 | 1,805 |
| | | 72cf84a4 | 0 | 0 | 13 | 503 | 1,045 | 6,011 | 117 | 217 |

**These do not show that any later build is better than 72cf84a4.** It lost less in five of the six comparisons with 17fcd608 in the first set and 9fa3d4d2 in the second. The fabric's delay differs so much between runs that they do not show the opposite either.
In the second set, every run in which a relay or a desks' machine lost 45% of its time to its host lost messages, but for the last. No rehearsal on that set was free of loss with 9fa3d4d2. We went on to the large runs anyway, where the worst machines could be left out.

## What was the lab's own doing

**Relays were loaded unevenly.** A block of neighbouring desks wants the same few publishers, so most of its traffic crossed a few of its relays. By a model of the workload at a fifth of the rate, with 100 relays and 40 publishers' machines:

| Blocks | Stripes | Busiest relay, Gbit/s (the mean is 0.87) | Busiest publishers' machine |
|---|---|---|---|
| Neighbours, as before | In turn, as before | 2.20 | 0.91 |
| Neighbours | Balanced | 2.26 | 0.91 |
| In turn | In turn | 1.28 | 1.28 |
| **In turn** | **Balanced** | **1.03** | 1.28 |

Publishers pay for it, since each now sends nearly everything to every block. So each got a machine of its own.

**Switches sent too many datagrams.** Real, one run of 10 s each, on the first rehearsal's machines with 17fcd608 and a window of 2 s. CPU is the switch's and the tunnel's together, as a share of a desks' machine.

| Rest for each bundle to a trunk, and to a port; longest rest | Datagrams, millions | CPU | Fabric's p50, p99.9, ms | Worst desk's p99.9, ms |
|---|---|---|---|---|
| 25 µs, 25 µs; 1 ms, as before | 2.0 | 25% | 4.6, 89 | 889 |
| The same, with the switch's priority raised | 2.2 | 25% | 4.7, 363 | never |
| 100, 25; 1.5 ms, priority raised | 1.6 | 22% | 4.8, 46 | 204 |
| **200, 100; 2 ms,** priority raised | 1.3 | 18% | 6.0, 29 | 96 |

The last two also greet half as often, and list their groups a quarter as often. We kept the last, without the priority, which showed no gain. It adds about 1.4 ms to the median.
The same four on 8 relays had the opposite order, and the last two lost messages. Two of those relays were at their limit, and one publishers' machine lost 70% of its time.
Relays gained little: a tunnel's cost there follows its bytes, and that still bounds the rate.

## Wrong guesses

- We took the first collapse with faults for the bus's fault alone. The paused desks' machines were 68% busy, and catching up needs half as much again, so some loss was certain. The waste was the bus's.
- We expected the fix for jitter to cure the collapse at the full rate, on the strength of a copy a fiftieth the size.
- We expected a warm-up to show which machines were bad. It shows only some: several that lost under 10% of their time in it lost over half in the next run.
