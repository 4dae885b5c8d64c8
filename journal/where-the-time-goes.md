# Where the time goes at full size

## The question

With all 1,080 subscribers on real processes and 1% loss, what is the highest rate at which every desk stays current, and where does a message's time go at that rate?
One machine cannot say. Its 32 cores lose messages with 1,080 subscribers at a thousandth of the rate, because the processes wait for a CPU.

A rehearsal on 30 machines comes first, with a tenth of the desks. It finds the highest rate that a relay and a desks' machine carry, so that the large cluster is held for two or three runs only.

## The question after the fixes of 0.3.0

Where does a message's time go with all 1,080 subscribers, before the work on speed, and again after it? Is the worst desk within three times the worst path, and do publishers send under two bytes for a byte of payload?
One machine still cannot carry so many desks at a twentieth of the rate. The last table showed relays and publishers' machines mostly idle, so this one uses 48 relays and 20 publishers' machines, in place of 72 and 40.

The simulated relay now passes, so the second set of machines also answers two questions about recovery. Do 1,080 subscribers lose nothing at a tenth of the rate? Do 54 lose nothing at half of it?

## After the work on speed, at a4a93eaf

**1,080 subscribers lost nothing at a twentieth or a tenth of the rate.** At a twentieth, the worst desk's p99.9 was 1.5 times the worst path's, and publishers sent 1.9 bytes for a byte of payload.
**These machines were much calmer than the first set, and 51845137 lost nothing on them either.** So the runs show the gain in bytes and NAKs. They show little or none in the tail, and do not test the cure for starved machines.

All runs are real, of 30 s at 1% loss, and in this order. The machines, their roles and the command are as [below](#before-the-work-on-speed-at-b7a23f1a), but on a new set of 170, of which the same number were left out.
The 54 subscribers had a machine each, 60 relays in 30 stripes and 40 publishers' machines, with `--desk-div 18` and no supervisors. The second run of each pair has seed 2. Times are in ms.

| Subscribers, rate | Build | Lost | p50 | p99.9 | Worst desk's p99.9 | Worst path's | Freeze | Bytes sent a byte | Bytes a desk gets a byte | NAKs, millions | Most time stolen from a desks' machine |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 1,080, 1/20 | a4a93eaf | 0 of 685 million | 7.8 | 78 | 269 | 177 | 505 | 1.90 | 2.24 | 0.7 | 61% |
| | 51845137 | 0 | 8.9 | 83 | 251 | 121 | 439 | 3.03 | 1.97 | 3.9 | 63% |
| 1,080, 1/10 | a4a93eaf | 0 of 1,370 million | 9.4 | 97 | 360 | 130 | 738 | 1.63 | 1.94 | 1.0 | 44% |
| | 51845137 | 0 | 10 | 121 | 682 | 179 | 1,044 | 2.61 | 1.76 | 3.7 | 39% |
| | a4a93eaf | 0 | 9.2 | 103 | 360 | 125 | 538 | 1.66 | 1.94 | 1.0 | 38% |
| 54, 1/2 | a4a93eaf | 0 of 346 million | 6.9 | 8,008 | **9,614** | 729 | 9,837 | 1.43 | 1.56 | 1.7 | 32% |
| | 51845137 | **514,294** | 8.0 | never | never | 406 | never | 1.44 | 1.54 | 1.7 | 46% |
| | a4a93eaf | **66,106** | 6.9 | 9,690 | never | 803 | never | 1.45 | 1.56 | 1.7 | 35% |

No run broke a promise. Three small changes to the protocol came later, and [the hold on first messages](first-messages.md) was put back. This is the table of the first run.

`peak` at 1/20 of its rate for 30 s, with 40 publishers and 1080 subscribers on 158 machines. Healthy desks lost 0 of 685431719 messages, and there were 0 violations.

| **Latency, ms** | **Median** | **p99** | **p99.9** | **Worst desk's p99.9** | **Longest** |
| --- | --- | --- | --- | --- | --- |
| A message | 7.8 | 38 | 78 | 269 | 505 |
| The limit: a packet in the fabric | 5.6 | 24 | 60 | 177 | 234 |
| Times the limit | 1.4 | 1.6 | 1.3 | 1.5 | 2.2 |
| **Phases, ms** | **First machine** | **Half** | **90%** | **Last** | **From 90% to the last** |
| Opening: subscribed, from the desks' start | 3.2 | 4.8 | 9.0 | 17 | 7.8 |
| Joining: every topic's publisher known, from the same | 63 | 176 | 186 | 225 | 39 |
| First live: the feeds' first 100 ms delivered, from their start | 145 | 170 | 202 | 349 | 147 |
| Steady load: the worst desk's p99.9 | 45 | 57 | 81 | 269 | 188 |
| Steady load: the longest freeze | 131 | 196 | 273 | 505 | 232 |
| Draining: the last delivery, from the feeds' stop | 25 | 46 | 70 | 158 | 88 |
| **A message's time, mean ms** | **Typical** | **Fastest 90%** | **Slowest 1%** | **Slowest 0.1%** | **Last machine's slowest 0.1%** |
| At the publisher: queue and linger | 1.8 | 1.8 | 10.0 | 3.4 | 5.5 |
| On the path | 5.6 | 5.5 | 25 | 58 | 114 |
| In the desk's socket | 0.21 | 0.24 | 4.0 | 10.0 | 12 |
| Behind a gap | 0.04 | 0.06 | 7.8 | 20 | 112 |
| In the inbox | 0.14 | 0.14 | 1.1 | 2.5 | 4.9 |
| Lost, and then repaired or fetched | 0.01 | 0.02 | 7.2 | 12 | 27 |
| **The mean machine, while the feeds ran** | **Publishers** | **Relays** | **Desks: first 90%** | **Last 10%** | **The last (machine 81)** |
| CPUs | 4 | 4 | 8 | 8 | 8 |
| Computing: the bus, with the lab's load and checker, % | 5.3 | 0 | 17 | 17 | 12 |
| Sending, receiving and waking: the kernel, for the bus, % | 3.0 | 0 | 4.0 | 5.9 | 6.3 |
| Sending: the fabric's switch, % | 3.2 | 3.1 | 3.5 | 4.0 | 3.3 |
| Sending: tunnels, and any other programs, % | 9.4 | 13 | 7.6 | 8.4 | 7.2 |
| Interrupts and kernel threads, % | 0.65 | 8.8 | 0.18 | 0.58 | 0 |
| Waiting for the disk, % | 0 | 0 | 0 | 0 | 0 |
| Waiting for the host (stolen), % | 4.2 | 4.0 | 6.9 | 30 | 61 |
| Waiting for work (idle), % | 74 | 71 | 63 | 35 | 14 |
| A publisher or desk in the run queue, % of its time | 4.0 | 0 | 6.9 | 19 | 33 |
| The switch in the run queue, % of its time | 1.4 | 0.84 | 2.0 | 11 | 23 |
| Mbit/s in | 4.4 | 39 | 198 | 190 | 192 |
| Mbit/s out | 91 | 371 | 0.25 | 0.32 | 0.45 |
| Thousands of deliveries a second |  |  | 255 | 241 | 212 |
| CPU for a delivery (bus and kernel), µs |  |  | 6.6 | 7.7 | 6.9 |
| Packets that the fabric itself lost | 0 | 0 | 0 | 0 | 0 |
| The fabric's p99.9, ms | 49 |  | 29 | 93 | 177 |
| The longest stall on its paths, ms (0 if under 100) | 0 | 31 | 27 | 115 | 196 |

- **The slowest 0.1% now spend over half of their time on the path,** and a fifth behind a gap. The last machine was last because its host took 61% of its time.
- **Parity costs the desks.** They receive 10 to 14% more bytes, since a symbol goes to every listener and a resend went to one.
- **54 desks at half the rate are not cured.** Desks used under two thirds of a core, and their machines were a quarter busy. The fabric dropped up to 614,000 packets on the way to one desk, and the busiest relay sent 1.2 to 1.4 Gbit/s, which is near a tunnel's limit.
  All catch-up was only 8 to 11% of the data, yet a few desks fell a whole window behind. That was not traced. It looks like the slow catch-up of the starved machine below, which the simulator did not reproduce.

## Before the work on speed, at b7a23f1a

**Both that build and 51845137 lost messages at a twentieth of the rate,** on machines whose hosts took up to 73% of their time. All runs are real, over [the UDP fabric](fabric.md), on 158 of 170 machines, and in this order.
The twelve that were left out had lost the most time in a warm-up. After the first run, its last machine was replaced too. The filler of trains counts as probes, but for 51845137.

| Build | Lost of 685 million | Late notices | The worst desk's p99.9 on the median machine, ms | The fabric's p99.9, ms | Bytes sent for a byte of payload | Repairs, MB | Catch-up, MB | Fetches | Most time stolen: relay, desks' machine |
|---|---|---|---|---|---|---|---|---|---|
| b7a23f1a | 887,666 | 1 | 208 | 371 | 3.20 | 1,835 | 177 | 368,000 | 50%, 73% |
| 51845137 | 63,536 | 0 | 110 | 204 | 3.12 | 1,660 | 121 | 57,000 | 30%, 61% |
| b7a23f1a | 80,990 | 56 | 487 | 762 | 3.23 | 1,668 | 246 | 526,000 | 68%, 65% |

The fabric differed so much from run to run that these do not rank the builds. Data was 1,270 to 1,340 MB. This is the table of the first run.

```sh
sed 's/^duration_s = 20/duration_s = 30/' workloads/peak.toml > peak.toml
# On 48 relays, 20 publishers' machines and 90 desks' machines:
lineside-lab run peak.toml --net fabric --rate-div 20 --machines FILE --stripes 12 --index N --out DIR
```

`peak` at 1/20 of its rate for 30 s, with 40 publishers and 1080 subscribers on 158 machines. Healthy desks lost 887666 of 685431719 messages, and there were 1 violations.

| **Latency, ms** | **Median** | **p99** | **p99.9** | **Worst desk's p99.9** | **Longest** |
| --- | --- | --- | --- | --- | --- |
| A message | 16 | 8578 | never | never | never |
| The limit: a packet in the fabric | 6.5 | 124 | 371 | 819 | 885 |
| Times the limit | 2.4 | 69 | never | never | never |
| **Phases, ms** | **First machine** | **Half** | **90%** | **Last** | **From 90% to the last** |
| Opening: subscribed, from the desks' start | 3.5 | 6.3 | 16 | 36 | 21 |
| Joining: every topic's publisher known, from the same | 72 | 177 | 215 | 342 | 127 |
| First live: the feeds' first 100 ms delivered, from their start | 150 | 186 | 262 | 2542 | 2280 |
| Steady load: the worst desk's p99.9 | 73 | 208 | 1759 | never | never |
| Steady load: the longest freeze | 186 | 794 | 7986 | never | never |
| Draining: the last delivery, from the feeds' stop | 55 | 238 | 486 | 6163 | 5677 |
| **A message's time, mean ms** | **Typical** | **Fastest 90%** | **Slowest 1%** | **Slowest 0.1%** | **Last machine's slowest 0.1%** |
| At the publisher: queue and linger | 6.7 | 7.9 | 561 | 731 | 1162 |
| On the path | 7.9 | 7.6 | 173 | 189 | 222 |
| In the desk's socket | 0.57 | 0.57 | 26 | 28 | 19 |
| Behind a gap | 0.18 | 0.29 | 8422 | 8940 | 8665 |
| In the inbox | 0.21 | 0.22 | 20 | 21 | 20 |
| Lost, and then repaired or fetched | 0.06 | 0.18 | 375 | 357 | 900 |
| **The mean machine, while the feeds ran** | **Publishers** | **Relays** | **Desks: first 90%** | **Last 10%** | **The last (machine 135)** |
| CPUs | 4 | 4 | 8 | 8 | 8 |
| Computing: the bus, with the lab's load and checker, % | 5.7 | 0 | 15 | 15 | 18 |
| Sending, receiving and waking: the kernel, for the bus, % | 4.0 | 0 | 5.4 | 6.0 | 7.6 |
| Sending: the fabric's switch, % | 3.1 | 2.8 | 2.8 | 2.7 | 2.3 |
| Sending: tunnels, and any other programs, % | 10 | 13 | 7.4 | 6.9 | 5.0 |
| Interrupts and kernel threads, % | 1.2 | 8.0 | 0.41 | 0.20 | 0 |
| Waiting for the disk, % | 0 | 0 | 0 | 0 | 0 |
| Waiting for the host (stolen), % | 10 | 12 | 22 | 31 | 73 |
| Waiting for work (idle), % | 65 | 64 | 49 | 40 | 5.7 |
| A publisher or desk in the run queue, % of its time | 9.1 | 0 | 12 | 20 | 60 |
| The switch in the run queue, % of its time | 3.1 | 2.5 | 5.9 | 18 | 81 |
| Mbit/s in | 7.9 | 43 | 167 | 176 | 180 |
| Mbit/s out | 99 | 318 | 0.70 | 3.0 | 16 |
| Thousands of deliveries a second |  |  | 251 | 278 | 292 |
| CPU for a delivery (bus and kernel), µs |  |  | 6.5 | 6.2 | 6.9 |
| Packets that the fabric itself lost | 0.85 | 6.0 | 86 | 26576 | 200833 |
| The fabric's p99.9, ms | 442 |  | 98 | 288 | 819 |
| The longest stall on its paths, ms (0 if under 100) | 84 | 263 | 156 | 328 | 850 |

- **Machines mostly waited.** Nine desks' machines in ten were idle for half of the time, so faster code would not have helped them.
- **The last desks were on a starved machine, and waited for catch-up.** Its twelve desks used 0.2 of a core each, and yet delivered a quarter of their feed in the first 10 s. Its switch stalled for up to 850 ms, and dropped 200,000 packets.
  All catch-up came to 177 MB, where that one machine takes 20 MB a second. So recovery was too slow here, and was no storm. We had expected a storm behind a relay, which only the third run showed.
- **Repairs are larger than the data,** and are half of all bytes.

So the order of work stays, with one addition: catch-up must keep its speed for a desk whose whole machine stalls.

## The answer at cf485d21

**The full size loses nothing at a twentieth of the rate,** as [before](#the-earlier-runs-at-0d76491d), and 0.11% at a tenth, where it lost 3.2%. The machines and the fabric have changed too, so not all of that is the bus's gain.
The worst p99.9 on nine machines in ten is under 250 ms, where it was 2,192. The worst of all is still 3.2 s, on a machine whose host took 68% of its time.
[A thousand desks](a-thousand-desks.md) has every run, the commands, and what stands in the way of a higher rate.

This is the fastest run in which all 1,080 lost nothing. It is real, over [the UDP fabric](fabric.md), and was made once, **on the 202 of 256 machines whose hosts had taken the least time in a warm-up.**
Clocks put a latency out by up to 6.3 ms. [docs/lab.md](../docs/lab.md#where-the-time-goes) says how each part is measured, and the limits are counted [as before](#how-the-limits-were-counted).

`peak` at 1/20 of its rate for 30 s, with 40 publishers and 1080 subscribers on 202 machines. Healthy desks lost 0 of 685431719 messages, and there were 0 violations.

| **Latency, ms** | **Median** | **p99** | **p99.9** | **Worst desk's p99.9** | **Longest** |
| --- | --- | --- | --- | --- | --- |
| A message | 14 | 71 | 621 | 3206 | 4265 |
| The limit: a packet in the fabric | 6.7 | 45 | 141 | 494 | 537 |
| Times the limit | 2.1 | 1.6 | 4.4 | 6.5 | 7.9 |
| **Phases, ms** | **First machine** | **Half** | **90%** | **Last** | **From 90% to the last** |
| Opening: subscribed, from the desks' start | 3.7 | 6.4 | 14 | 78 | 64 |
| Joining: every topic's publisher known, from the same | 87 | 179 | 259 | 343 | 84 |
| First live: the feeds' first 100 ms delivered, from their start | 145 | 197 | 281 | 838 | 557 |
| Steady load: the worst desk's p99.9 | 73 | 114 | 250 | 3206 | 2956 |
| Steady load: the longest freeze | 361 | 488 | 743 | 4265 | 3521 |
| Draining: the last delivery, from the feeds' stop | 60 | 92 | 139 | 196 | 57 |
| **A message's time, mean ms** | **Typical** | **Fastest 90%** | **Slowest 1%** | **Slowest 0.1%** | **Last machine's slowest 0.1%** |
| At the publisher: queue and linger | 5.5 | 6.8 | 13 | 11 | 12 |
| On the path | 7.8 | 7.4 | 51 | 74 | 120 |
| In the desk's socket | 0.43 | 0.43 | 6.2 | 8.9 | 14 |
| Behind a gap | 0.14 | 0.21 | 189 | 1631 | 2968 |
| In the inbox | 0.20 | 0.20 | 2.4 | 6.0 | 6.2 |
| Lost, and then repaired or fetched | 0.04 | 0.15 | 13 | 15 | 17 |
| **The mean machine, while the feeds ran** | **Publishers** | **Relays** | **Desks: first 90%** | **Last 10%** | **The last (machine 174)** |
| CPUs | 4 | 4 | 8 | 8 | 8 |
| Computing: the bus, with the lab's load and checker, % | 2.7 | 0 | 16 | 16 | 13 |
| Sending, receiving and waking: the kernel, for the bus, % | 2.0 | 0 | 5.0 | 5.8 | 5.2 |
| Sending: the fabric's switch, % | 2.8 | 2.9 | 3.2 | 3.3 | 2.5 |
| Sending: tunnels, and any other programs, % | 11 | 15 | 7.6 | 7.9 | 6.4 |
| Interrupts and kernel threads, % | 2.4 | 7.7 | 0.15 | 0.23 | 0 |
| Waiting for the disk, % | 0 | 0 | 0 | 0 | 0.01 |
| Waiting for the host (stolen), % | 11 | 14 | 15 | 31 | 68 |
| Waiting for work (idle), % | 69 | 61 | 54 | 37 | 12 |
| A publisher or desk in the run queue, % of its time | 6.5 | 0 | 9.9 | 20 | 36 |
| The switch in the run queue, % of its time | 2.8 | 2.8 | 4.0 | 14 | 34 |
| Mbit/s in | 4.8 | 37 | 161 | 165 | 159 |
| Mbit/s out | 65 | 204 | 0.65 | 0.85 | 2.0 |
| Thousands of deliveries a second |  |  | 252 | 273 | 295 |
| CPU for a delivery (bus and kernel), µs |  |  | 6.8 | 6.7 | 4.8 |
| Packets that the fabric itself lost | 0 | 0 | 0 | 2024 | 18208 |
| The fabric's p99.9, ms | 205 |  | 69 | 248 | 494 |
| The longest stall on its paths, ms (0 if under 100) | 45 | 114 | 79 | 307 | 631 |

- **A typical message** spends 5.5 ms at its publisher and 7.8 on the path, and under 1 ms at its desk.
- **The slowest wait behind a gap:** 94% of the time of the slowest 0.1%. Their time at the publisher has fallen from 415 ms to 11.
- **The last machine was short of CPU,** with 12% idle and its switch in the run queue for a third of the time. It had nearly all of the 18,212 packets that the fabric lost.
- **The 41 desks' machines with no stall of 100 ms** on any path froze for 452 ms at the median and 655 at most, where such machines froze for 1,400 and 3,900. That part is the bus's.
- **The start is slower:** desks knew their publishers within 343 ms, where it was 168.

## The earlier runs, at 0d76491d

### The answer

**The full size was run, but not the full rate.** All 1,080 subscribers lost nothing at a twentieth of it, which is 150,000 messages a second in and 23 million out. They were not current: the worst desk's p99.9 was 4.5 s, or 7.6 times the limit.
At a tenth of the rate, the bus collapsed. At a twentieth, machines were idle for 37 to 58% of the time, and the slowest messages spent two thirds of theirs waiting for the repair of an earlier one. So the next gains are in how recovery is coordinated, and not in faster code.

All runs are real, with the protocol of 0d76491d, on virtual machines over [the UDP fabric](fabric.md). Desks' machines have 6 cores for nine subscribers, publishers' machines 6, and relays 4.
Their hosts were shared, and at full size took about 10% of the median machine's time and up to 71% of the worst's. Their processors differ in speed by up to a factor of 2.

### The table

This is the fastest run in which all 1,080 lost nothing. It was made once, **after leaving out the 30 of 240 machines whose hosts had taken the most time.** Clocks put a latency out by up to 2.6 ms.
[docs/lab.md](../docs/lab.md#where-the-time-goes) says how each part is measured.

```sh
sed 's/^duration_s = 20/duration_s = 30/' workloads/peak.toml > peak.toml      # three windows
# On each of 80 relays, 16 publishers' machines and 114 desks' machines:
lineside-lab run peak.toml --net fabric --rate-div 20 --machines FILE --stripes 8 --index N --out DIR
lineside-lab report DIR... --time-table time.md
```

`peak` at 1/20 of its rate for 30 s, with 40 publishers and 1080 subscribers on 210 machines. Healthy desks lost 0 of 685431719 messages, and there were 0 violations.

| **Latency, ms** | **Median** | **p99** | **p99.9** | **Worst desk's p99.9** | **Longest** |
| --- | --- | --- | --- | --- | --- |
| A message | 13 | 200 | 1357 | 4486 | 5802 |
| The limit: a packet in the fabric | 4.8 | 79 | 281 | 594 | 893 |
| Times the limit | 2.7 | 2.5 | 4.8 | 7.6 | 6.5 |
| **Phases, ms** | **First machine** | **Half** | **90%** | **Last** | **From 90% to the last** |
| Opening: subscribed, from the desks' start | 3.9 | 5.5 | 11 | 19 | 8.5 |
| Joining: every topic's publisher known, from the same | 57 | 82 | 110 | 168 | 58 |
| First live: the feeds' first 100 ms delivered, from their start | 146 | 158 | 187 | 349 | 162 |
| Steady load: the worst desk's p99.9 | 219 | 586 | 2192 | 4486 | 2295 |
| Steady load: the longest freeze | 453 | 1604 | 3832 | 5802 | 1970 |
| Draining: the last delivery, from the feeds' stop | 108 | 561 | 1613 | 1700 | 86 |
| **A message's time, mean ms** | **Typical** | **Fastest 90%** | **Slowest 1%** | **Slowest 0.1%** | **Last machine's slowest 0.1%** |
| At the publisher: queue and linger | 5.8 | 7.3 | 82 | 415 | 1303 |
| On the path | 6.2 | 5.8 | 74 | 122 | 74 |
| In the desk's socket | 0.45 | 0.45 | 6.7 | 2.1 | 1.2 |
| Behind a gap | 0.20 | 0.30 | 361 | 1238 | 2648 |
| In the inbox | 0.26 | 0.24 | 2.9 | 0.68 | 0.30 |
| Lost, and then repaired or fetched | 0.06 | 0.13 | 42 | 54 | 112 |
| **The mean machine, while the feeds ran** | **Publishers** | **Relays** | **Desks: first 90%** | **Last 10%** | **The last (machine 162)** |
| CPUs | 6 | 4 | 6 | 6 | 6 |
| Computing: the bus, with the lab's load and checker, % | 5.9 | 0 | 22 | 22 | 20 |
| Sending, receiving and waking: the kernel, for the bus, % | 4.6 | 0 | 8.2 | 8.4 | 8.0 |
| Sending: the fabric's switch, % | 6.0 | 5.3 | 6.1 | 6.4 | 6.1 |
| Sending: tunnels, and any other programs, % | 16 | 20 | 14 | 14 | 14 |
| Interrupts and kernel threads, % | 0.68 | 5.6 | 0.42 | 0.09 | 0 |
| Waiting for the disk, % | 0 | 0 | 0 | 0 | 0 |
| Waiting for the host (stolen), % | 9.0 | 12 | 13 | 9.6 | 11 |
| Waiting for work (idle), % | 58 | 57 | 37 | 40 | 42 |
| A publisher or desk in the run queue, % of its time | 12 | 0 | 25 | 22 | 20 |
| The switch in the run queue, % of its time | 7.4 | 8.2 | 24 | 22 | 21 |
| Mbit/s in | 14 | 45 | 167 | 170 | 175 |
| Mbit/s out | 216 | 242 | 1.3 | 1.5 | 1.3 |
| Thousands of deliveries a second |  |  | 201 | 199 | 208 |
| CPU for a delivery (bus and kernel), µs |  |  | 9.1 | 9.1 | 8.1 |
| Packets that the fabric itself lost | 84 | 306 | 1074 | 18044 | 14352 |
| The fabric's p99.9, ms | 181 |  | 125 | 467 | 385 |
| The longest stall on its paths, ms (0 if under 100) | 77 | 137 | 121 | 449 | 357 |

#### How the limits were counted

- **Latency.** No bus can deliver a message sooner than the fabric delivers a packet, so the limit is the fabric's own delay at the same percentile, in the same run.
  That is generous to the bus, whose repairs add to the fabric's load. With a tenth of the desks on quieter hosts, the fabric's median was 3.0 ms and its p99.9 was 33.
- **Phases.** Opening and joining need one round trip, which is about 10 ms. First live cannot be under 100 ms, plus one trip. Draining needs one trip, or three if the last packet is lost: 5 to 15 ms.
- **Rate.** A tunnel carries about 1.5 Gbit/s. At the full rate, and with today's overhead, a desks' machine would take 3.0 to 3.3 Gbit/s, and the relays would send 360 in all, where 100 of them can send 150.
  So these machines can carry about 0.4 of the full rate, and **the bus reached an eighth of that.** Bare receivers, at 0.24 µs a message, would need 110 cores for the full rate. The desks' machines had 684.

#### Why the last were last

**They waited for others.** The last tenth of the machines had the same work as the rest, the same CPU for each delivery, and less time stolen. Nine of those twelve were behind one relay, which lost 39% of its time to its host.
The fabric lost 18,000 packets on the way to each, against 1,100 elsewhere, and their paths stalled for 450 ms. The bus then took up to 5.8 s to recover. In the last machine's slowest messages, 64% of the time was spent behind a gap, 31% at the publisher and 2% on the path.

#### The fabric's own part

Its delay was 4.8 ms at the median, 79 at p99, 281 at p99.9 and 893 at most. It lost 0.08% of its copies, besides the 1% that the workload asks for.
On 63 of the 114 desks' machines, some path stalled for over 100 ms, and for 605 at most. The other 51 had no such stall, and still froze for 1.4 s at the median and 3.9 s at most. **That part is the bus's.**
The switches and tunnels used about as much CPU as the bus did.

### Every run

These are all the runs, in order, each of 30 s at 1% loss. Each set of machines first made a run of 2 s to open its tunnels, which was not judged. Times are in ms.

| Subscribers, machines | Rate | Lost | Violations | p50 | p99 | Worst desk's p99.9 | Freeze | Fabric's p99.9, and longest delay |
|---|---|---|---|---|---|---|---|---|
| 108, 30 | 1/10 | 0 of 137 million | 0 | 4.3 | 17 | 82 | 183 | 33, 115 |
| | 1/5 | 0 of 273 million | 0 | 5.0 | 27 | 94 | 326 | 67, 134 |
| | 1/3 | **21%** | **37** | 10,110 | never | never | never | 195, 379 |
| | 1/2 | **39%** | **3,700** | 10,774 | never | never | never | 198, 352 |
| 13, 28, with no relays | Full | 0 of 159 million | 0 | 5.9 | 250 | 879 | 1,292 | 75, 224 |
| 1,080, 240 | 1/10 | **3.2%,** at 822 desks | **39,896** | 19 | never | never | never | 561, 1,106 |
| | 1/20 | **13,757** of 685 million | 0 | 12 | 807 | never | never | 291, 618 |
| | 1/50 | 0 of 274 million | 0 | 10 | 88 | 610 | 1,206 | 137, 453 |
| 1,080, 210 | 1/20 | 0 of 685 million | 0 | 13 | 200 | 4,486 | 5,802 | 281, 893 |

No run had a wrong, repeated or reordered message. In the full-size run at 1/10, 33,300 violations were late deliveries or notices, 6,593 were streams still unsettled at the end, and 3 were false `Silent` events before the feeds began.
That run's losses include messages which a stalled publisher had still not sent at the end. Notices covered 16 million of the 43 million.
The 13,757 messages were all lost on one machine, whose host took 71% of its time, and had their notices.

### What stands in the way of the full rate

1. **Catch-up is far slower than the network.** On 240 machines at 1/20, 429 desks froze for over 5 s. One thin feed, which every desk follows, was sent 33,000 fetches and answered with at most about 200 packets a second.
   It was still doing so 6 s after the feeds had stopped. Its machine was calm. Replays share a speed that is a multiple of the feed's own rate, however many desks need them.
2. **Repair grows with the audience.** There was next to no parity in any run: 0.2% of the data packets in the table's. Repairs were 0.25 of the data packets with 108 desks, and 1.6 to 2.1 times them with 1,080.
   Desks sent 180,000 NAKs a second in the table's run, of which half were redundant, and publishers sent 3.5 bytes for each byte of payload.
3. **Overload feeds itself.** With 108 desks at 1/3, the desks' machines filled up in the first second, and the fabric began to drop packets. Repairs and catch-up then more than doubled what publishers sent, and it never ended.
   Publishers used 0.9 of a core, against 0.3 at 1/5, and sent live messages seconds late.
4. **Requests can take all of a publisher's time.** At full size and 1/10, one publisher used a whole core to send about 550 packets a second, and held its application back for 23 s. Its host took 44% of its time.
   From its counts, we estimate that it spent 0.6 ms on each fetch, where 0.03 is usual. Two simulations did not reproduce that. By reading, the suspect is `Sweep::owe`, whose work is a fetch's holes times the runs already sent.
   **The fabric made this worse,** by handing a publisher some 400 requests for each batch of 64 that it sent. That has since been fixed, and the run has not been repeated.
5. **A desk's cost hardly follows its load.** It used 0.19 of a core at 1/50, 0.21 at 1/20, and 0.62 at the full rate, checker included. Nine desks at the full rate would need 5.6 of their machine's 6 cores, before the switch and the tunnel.
6. **The machines.** Beyond about 0.4 of the rate, the run needs switches that do multicast, or several times as many machines.

The start is no obstacle. All 1,080 desks knew their publishers within 0.42 s in every run, though that took nearly a million control packets a second for a moment.

### Wrong guesses, and changes to the fabric

- The rehearsal suggested a fifth of the rate for the full size. It hid the growth of repairs and fetches with the audience, and its hosts took almost no time.
- We first blamed the long freezes at 1/20 on the one starved machine. The publishers' records showed the thin feed instead.
- Before these runs, the fabric's ports did not tell the bus how long a packet had waited, or that the socket had overflowed, as real sockets do. They now tell both, so [earlier runs](many-machines.md) are not strictly comparable.
