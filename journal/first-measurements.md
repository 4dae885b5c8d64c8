> Superseded by [the present figures](../docs/performance.md).

# Measurements up to `round-1`

Every run that was reported up to 0323831, as it was written then. `round-1` and "the code that ships" mean that commit, and `baseline` means 0757000. Recovery has [since been replaced](one-recovery.md), and
[docs/performance.md](../docs/performance.md) has the present figures.

## The control centre at full size, simulated

40 publishers, 3 million messages a second and all 1,080 subscribers, running the real protocol code. Each process has one core
and is charged 2 µs a packet received, 3 µs a packet sent and 0.1 µs a message. Every seed was new when it was used.
No group was flooded. A 20 s run took 12 to 23 minutes on 8 cores and fitted in 32 GiB.

```sh
lineside-lab sim workloads/peak.toml --seed 301 --json peak.json --html peak.html
```

The code that ships is that of **6b9b78c**. It differs from 60df21d only in that a new publisher sends its names twice.

| Workload | Commit | Seed | Violations | Healthy lost | p50, ms | Worst p99.9, ms | Freeze, ms | Wire, desks | Wire, publishers | Most NAKs/s | Cores a desk |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `peak` | 6b9b78c | 911 | 0 | 0 | 0.21 | 1.17 | 10.0 | 1.96 | 2.70 | 1,814 | 0.47 |
| `peak` | 60df21d | 910 | 0 | 0 | 0.21 | 1.17 | 10.9 | 1.96 | 2.68 | 1,548 | 0.47 |
| `peak` | 8a9975e | 908 | 0 | 0 | 0.21 | 1.17 | 13.7 | 1.97 | 2.69 | 2,091 | 0.47 |
| `peak` | ef2adbf | 703 | 0 | 0 | 0.21 | 1.17 | 9.0 | 1.96 | 2.69 | 1,800 | 0.47 |
| `peak` | b32ec59 | 702 | 0 | 0 | 0.21 | 1.17 | 11.6 | 1.96 | 2.69 | 1,661 | 0.47 |
| `peak` | 9b22dea | 701 | 0 | 0 | 0.21 | 1.17 | 27.1 | 1.95 | 2.69 | 1,971 | 0.47 |
| `peak-clean` | 6b9b78c | 910 | 0 | 0 | 0.20 | 0.93 | 1.3 | 1.45 | 1.91 | 9 | 0.31 |
| `peak-clean` | 8a9975e | 908 | 0 | 0 | 0.20 | 0.93 | 1.3 | 1.46 | 1.92 | 26 | 0.31 |
| `peak-clean` | a3a6885 | 703 | 0 | 0 | 0.20 | 0.93 | 1.4 | 1.45 | 1.91 | 17 | 0.31 |
| `peak-clean` | 9b22dea | 701 | 0 | 0 | 0.20 | 0.93 | 1.3 | 1.44 | 1.91 | 6 | 0.31 |
| `shared-loss` | 60df21d | 910 | 0 | 0 | 0.21 | 1.17 | 6.3 | 1.89 | 2.63 | 63 | 0.46 |
| `shared-loss` | 8a9975e | 908 | 0 | 0 | 0.21 | 1.17 | 6.6 | 1.90 | 2.64 | 121 | 0.46 |
| `shared-loss` | a3a6885 | 703 | 0 | 0 | 0.21 | 1.17 | 6.4 | 1.89 | 2.63 | 100 | 0.46 |
| `shared-loss` | 9b22dea | 701 | 0 | 0 | 0.21 | 1.17 | 6.7 | 1.89 | 2.63 | 68 | 0.46 |
| `congested-port` | 60df21d | 910 | 0 | 0 | 0.20 | 1.15 | 8.6 | 1.60 | 3.12 | 11,964 | 0.35 |
| `congested-port` | 8a9975e | 908 | 0 | 0 | 0.20 | 1.15 | 8.0 | 1.60 | 2.97 | 11,713 | 0.36 |
| `congested-port` | ef2adbf | 703 | 0 | 0 | 0.20 | 1.15 | 7.8 | 1.59 | 3.13 | 12,065 | 0.35 |
| `congested-port` | 9b22dea | 701 | 0 | 0 | 0.20 | 1.15 | 8.5 | 1.59 | 3.12 | 11,862 | 0.35 |
| `bad-day` | 60df21d | 910 | 0 | 0 | 0.21 | 1.17 | 10.9 | 1.96 | 2.93 | 2,384 | 0.47 |
| `bad-day` | 8a9975e | 908 | 0 | 0 | 0.21 | 1.17 | 13.7 | 1.95 | 2.96 | 2,124 | 0.47 |
| `bad-day` | ef2adbf | 703 | 0 | 0 | 0.21 | 1.17 | 9.0 | 1.95 | 2.94 | 1,975 | 0.47 |
| `bad-day` | 9b22dea | 701 | 0 | 0 | 0.21 | 1.17 | 27.1 | 1.95 | 2.99 | 1,991 | 0.47 |

With seed 910, the three impaired groups of `congested-port` were current again after 3.0, 4.0 and 3.6 s, and the four of `bad-day` after 1.6, 2.3, 0.1 and 2.1 s. With seed 908
they took 3.3, 3.3 and 4.4 s, and 1.5, 2.0, 0.1 and 2.4 s. The port of 100 Mbit/s and the desk cut off for 15 s always lose messages of a surviving publisher. The ten ports of 1 Gbit/s
do with some seeds: 21,571 pairs with 910, and none with 908 or 701.

With seed 601, `rack-away` (d5de3eb, `--duration 21`) lost nothing, and its rack and its desk were current after 5.5 and 4.1 s. `core-outage` (ac18672, with the cut moved
to 0.3 s and `--duration 9`) lost nothing, and all were current after 4.5 s.

The rest of this section is of **15796b4** unless marked, from before catch-up was last changed.

| Workload | Seed | Violations | Healthy lost | p50, ms | Worst p99.9, ms | Freeze, ms | Wire, desks | Wire, publishers | Most NAKs/s | Cores a desk |
|---|---|---|---|---|---|---|---|---|---|---|
| `peak` | 301 | 0 | 0 | 0.21 | 1.17 | 40.7 | 1.95 | 2.69 | 1,849 | 0.47 |
| `peak` | 302 | 0 | 0 | 0.21 | 1.17 | 7.8 | 1.96 | 2.68 | 1,830 | 0.47 |
| `peak` | 303 | 0 | 0 | 0.21 | 1.17 | 12.3 | 1.96 | 2.69 | 1,917 | 0.47 |
| `peak`, at 17bc7d5 | 304 | 0 | 0 | 0.21 | 1.17 | 13.0 | 1.97 | 2.69 | 1,954 | 0.47 |
| `peak-clean` | 301 | 0 | 0 | 0.20 | 0.93 | 1.31 | 1.45 | 1.92 | 10 | 0.31 |
| `peak-clean` | 302 | 0 | 0 | 0.20 | 0.93 | 1.31 | 1.45 | 1.91 | 8 | 0.31 |
| `peak-clean` | 303 | 0 | 0 | 0.20 | 0.93 | 1.29 | 1.45 | 1.93 | 31 | 0.31 |
| `shared-loss` | 301 | 0 | 0 | 0.21 | 1.17 | 6.1 | 1.89 | 2.64 | 89 | 0.46 |
| `shared-loss` | 302 | 0 | 0 | 0.21 | 1.17 | 6.5 | 1.89 | 2.63 | 69 | 0.46 |
| `shared-loss` | 303 | 0 | 0 | 0.21 | 1.17 | 6.0 | 1.89 | 2.65 | 73 | 0.46 |
| `congested-port` | 301 | 0 | 0 | 0.20 | 1.15 | 8.2 | 1.59 | 3.18 | 14,833 | 0.35 |
| `congested-port` | 302 | 0 | 0 | 0.21 | 1.15 | 8.4 | 1.59 | 3.13 | 13,730 | 0.35 |
| `congested-port` | 303 | 0 | 0 | 0.20 | 1.15 | 8.1 | 1.60 | 3.16 | 12,366 | 0.35 |
| `bad-day` | 301 | 0 | 0 | 0.21 | 1.17 | 40.7 | 1.95 | 2.95 | 1,916 | 0.47 |
| `bad-day` | 302 | 0 | 0 | 0.21 | 1.17 | 12.6 | 1.96 | 2.99 | 2,467 | 0.47 |
| `bad-day` | 303 | 0 | 0 | 0.21 | 1.17 | 12.3 | 1.96 | 2.96 | 2,155 | 0.47 |
| `rack-away` | 301 | 0 | 0 | 0.21 | 1.17 | 40.7 | 1.95 | 3.68 | 1,901 | 0.47 |
| `rack-away` | 302 | 0 | 0 | 0.22 | 1.17 | 7.8 | 1.96 | 4.03 | 2,522 | 0.47 |
| `rack-away` | 303 | 0 | 0 | 0.21 | 1.17 | 12.3 | 1.96 | 3.75 | 2,126 | 0.47 |

"Wire" is bytes on the wire over payload. In `shared-loss` a packet that everyone lost drew 0.05 NAKs on average, and at most 2 at the
99th percentile. Seed 301's freeze of 41 ms is in the feeds' first 0.1 s, and we have not found out why. After that it is under 15 ms in `peak`.
[The `baseline` tag](baseline.md) cannot carry this load at all.

### Faults

The ratios are to the same file with only its background loss (`*-background.toml`, 6 or 8 s of it), at healthy desks. The last
two columns have a figure for each fault, in the file's order. Nothing scheduled after a fault's end was lost.

| Workload | Seed | Worst p99.9, ratio | Wire, ratio | Current again after, s | Lost from surviving publishers, with notices |
|---|---|---|---|---|---|
| `congested-port` | 301 | 1.00 | 0.99 | 3.0; 4.2; 3.0 | 1,601,462; 0; 0 |
| `congested-port` | 302 | 1.00 | 0.99 | 3.3; 3.0; 4.3 | 1,577,935; 0; 0 |
| `congested-port` | 303 | 1.00 | 0.99 | 2.7; 2.2; 4.4 | 1,175,103; 0; 0 |
| `bad-day` | 301 | 1.00 | 0.99 | 1.6; 3.0; 0.1; 2.5 | 0; 1,916,964; 0; 0 |
| `bad-day` | 302 | 1.00 | 0.99 | 1.6; 2.6; 0.1; 2.3 | 0; 1,412,682; 0; 0 |
| `bad-day` | 303 | 1.00 | 0.99 | 1.6; 2.9; 0.1; 2.1 | 0; 1,779,610; 0; 0 |
| `rack-away` | 301 | 1.00 | 0.99 | 5.5; 4.0 | 0; 0 |
| `rack-away` | 302 | 1.00 | 0.99 | 8.5; 6.1 | 0; 0 |
| `rack-away` | 303 | 1.00 | 0.99 | 6.2; 3.8 | 0; 0 |
| `slow-desk` | 301 | 1.00 | 0.99 | 1.7; 1.8 | 0; 0 |

- `congested-port`: a port at 100 Mbit/s for 15 s; ten at 1 Gbit/s for 13 s; a rack's uplink at 2 Gbit/s for 6 s.
- `bad-day`: a desk paused for 5 s; a desk cut off for 15 s; a publisher's crash; a rack cut off for 3 s.
- `rack-away`: a rack cut off for 9 s; a desk paused for 9 s.
- `slow-desk`: an application at half its rate for 10 s; one of a host's three processes paused for 5 s.

### Other workloads

Seed 301, one run each. Some were cut short with `--duration`.

| Workload | Seconds | Violations | Healthy lost | p50, ms | Worst p99.9, ms | Freeze, ms | Wire, desks | Wire, publishers | Most NAKs/s | Cores a desk |
|---|---|---|---|---|---|---|---|---|---|---|
| `slow-desk` | 20 | 0 | 0 | 0.21 | 1.17 | 40.7 | 1.95 | 2.82 | 1,866 | 0.47 |
| `burst-loss` | 10 | 0 | 0 | 0.21 | 18.5 | **56.6** | 1.96 | 5.32 | 24,228 | 0.48 |
| `bursty` | 10 | 0 | 0 | 0.15 | 1.46 | 13.4 | 1.83 | 2.64 | 5,965 | 0.14 |
| `churn` | 15 | 0 | 0 | 0.22 | 1.17 | 40.7 | 2.03 | 2.72 | 1,943 | 0.49 |
| `desks-come-and-go` | 15 | 0 | 0 | 0.21 | 8.4 | **97.8** | 1.98 | 2.96 | 1,713 | 0.43 |
| `distant-desks` | 6 | 0 | 0 | 0.25 | 28.1 | 41.7 | 1.97 | 2.70 | 1,699 | 0.47 |
| `low-rate` | 30 | 0 | 0 | 0.14 | 1.14 | 14.7 | 8.37 | 14.47 | 5,858 | 0.01 |
| `trickle` | 60 | 0 | 0 | 0.14 | 13.2 | 13.2 | 369 | 801 | 388 | 0.00 |
| `moving-hot-topics` | 8 | 0 | 0 | 0.19 | 1.17 | 40.7 | 2.05 | 2.79 | 1,631 | 0.49 |
| `popular-interest` | 4 | 0 | 0 | 0.46 | 2.19 | 15.5 | 2.24 | 2.77 | 2,536 | 0.51 |
| `uniform-interest` | 4 | 0 | 0 | 0.80 | 2.75 | 17.0 | 2.62 | 1.73 | 2,420 | 0.54 |
| `untidy-network` | 4 | 0 | 0 | 0.34 | 1.20 | 9.0 | 2.24 | 3.12 | 8,756 | 0.56 |
| `publisher-trouble` | 30 | 0 | 0 | 0.21 | 184 | **221** | 1.96 | 2.73 | 4,778 | 0.47 |
| `half-away` | 11 | 0 | 0 | 0.22 | 808 | **824** | 1.99 | 5.86 | 84,571 | 0.47 |
| `core-outage`, at 17bc7d5 | 11 | 0 | 0 | 0.21 | 1.18 | 40.7 | 1.89 | 4.09 | 6,399 | 0.42 |

Four miss the 50 ms freeze, though none loses anything at a healthy desk.

- `burst-loss`: in its first and last tenth of a second.
- `desks-come-and-go`: 240 desks that start in one instant take 0.35 s to be current, of which 0.25 is allowed.
- `publisher-trouble`: while all catch up on a publisher that was cut off for 3 s, at least one desk is late on other publishers' messages. We think its core is full.
- `half-away`: 480 desks cut off for 2 s take 5.3 s to be current, where 4 are allowed.

Two have been run since. At 9b22dea `desks-come-and-go` meets the limit, with a freeze of 35 ms (seed 701). With seed 501, `half-away` used to stand still, and with
[the change of d64a82b](jam.md#half-the-desks-at-once-on-a-wide-network) is current after **7.4 s**, with nothing lost. That counts as a freeze of 2.9 s at the desks that were cut off.

`core-outage` needs more than 32 GiB, as every desk holds live messages for a moment. All its desks were current 4.4 s after a cut of 3 s, by [a rerun](rerun.md), and nothing was lost.
At low rates the wire ratio is mostly heartbeats: an idle bus sends a desk 895 packets a second.

### Growth

`make growth`, seed 301. Figures are for the mean publisher.

| Desks | Worst p99.9, ms | Mbit/s | Packets/s | NAKs/s | Cores |
|---|---|---|---|---|---|
| 10 | 1.95 | 199 | 22,423 | 264 | 0.08 |
| 100 | 1.17 | 359 | 53,838 | 1,514 | 0.18 |
| 1,000 | 1.17 | 388 | 59,201 | 847 | 0.19 |
| 3,000 | 1.17 | 403 | 62,739 | 2,468 | 0.21 |

From 100 desks to 3,000, output grows 1.12 times in bytes and 1.17 in packets. The plots count the introductions at the start as well.

## Speed on real sockets, and against other systems

Kernel multicast between network namespaces, wire-sized packets, default settings, on 32-core virtual machines that ran nothing
else. Medians of three runs, the worst in brackets. [The full tables](first-shootout.md) are of 1f97adc, and of e1c2e15 on the second machine.

```sh
make bench                                      # everything, as root; about 45 minutes
make bench SUITES="crowd" AERON_PREFIX=/opt/aeron   # Aeron is included if you supply its C build
```

| Shootout case | Target | Lineside | Best peer | |
|---|---|---|---|---|
| `latency`, no loss: p50, p99 | within 1.2 times, or 1.25 times bare UDP (0.14, 0.25) | 0.14, 0.26 ms | Aeron 0.12, 0.20 | met, the p99 only against UDP |
| `latency`, 1%: p50, p99 | within 1.2 times | 0.14, 0.35 ms | PGM 0.14, 0.47 | met |
| `crowd`, 1%: p99.9 | no worse | 1.84 ms | Aeron 4.19 | met |
| ... feedback a second; bytes sent a byte | fewer than Aeron, PGM and NORM | 526; 1.63 | NORM 971; 1.90 | met |
| `crowd`, 1% shared: p99.9; feedback | no worse; fewer | 1.77 ms; 366 | Aeron 2.56; NORM 1,220 | met |
| ... bytes sent a byte | fewer | 1.56 | Aeron 1.17 | **missed** |
| `fanout`, 1%: p99.9 | half | 1.21 ms; 1.21 | Aeron 2.69; 2.49 | met, narrowly |
| ... a desk's CPU in 3 s | half | 0.35 s; 0.39 | Aeron, a group a topic, 0.68; 0.70 | **missed**, at 0.51 and 0.56 |
| `fanout` at 300,000 | all delivered, p99 under 10 ms | all; 1.44 (3.93) ms | Aeron, a group a topic: all; 2.0 ms | met |
| `fanout` at 600,000 | the same | all; 1.87 (2.29) ms | the same Aeron: 80% (0%) | met |
| `ceiling`, 1% | 1.5 times | 600,000 msg/s | Aeron 500,000 | **missed**, at 1.2 |
| ... against `udp-packed` without loss | two thirds | 600,000 msg/s | 600,000 | met |

Where the `fanout` rows have two figures, the second is from another machine. On three more, [earlier trials](flushing.md) of the same design
gave a p99.9 of 1.4 to 3.0 ms, which would miss. That tail is bought with bytes: at this rate every flushed packet is followed by its parity, so we send
2.33 bytes a byte where Aeron sends 1.3 to 1.4. A desk's CPU there is mostly the kernel's, and is 0.31 s even without loss.

Aeron (1.44.1) and PGM ran `fanout` with a group for each topic, which served them better in a trial, and Aeron with its usual group for each
publisher as well. Like Aeron's adapter, ours faults its window in beforehand (`lineside_reserve`). Shared loss costs bytes because
it gets parity where one resend would have done, which [we keep for the shorter tail](flushing.md#shared-loss-still-gets-parity). `ceiling` is
limited by the publisher's one core, most of which goes to the load program and the kernel: 1.5 times Aeron is 750,000, which we reach only without loss,
and bare UDP not at all.

The peers were not measured again at 5511d68. Taking turns with 36ac451 on a quiet machine, three runs each at 1% loss, its `latency` p99.9 was 0.59 (0.80) ms against 1.77 (2.23), and desks'
CPU and p50 were unchanged. **On that machine the `fanout` p99.9 was 8.7 (32) ms, and 4.9 (73) before,** so the margin in the table does not hold everywhere.

One paused desk does not hurt the rest. In `bench/shootout/run fanout --adapter target/shootout/lineside.so --conditions 0,1,pause --runs 3` at 17bc7d5, on 18 cores of
a shared machine, healthy desks' p99 was 0.79 ms with a pause and 1.11 without, and the paused desk got everything. The p99.9 at 1% loss was 1.87 (2.42) ms there.

| A process | Target | With a core for each desk, on two machines | With CPUs shared | |
|---|---|---|---|---|
| A full desk (412,000 msg/s, 1% loss) | 0.5 core | 0.39; 0.39 | 0.43 | met |
| ... memory; messages lost | 64 MiB; none | 11 (17); 12 (35) MiB; none | 10 MiB; none | met |
| Twice that load | one core | 0.56; 0.59; none lost | **1.19**, seconds behind; none lost | met on a core of its own |
| Three desks on a host | 0.5 core each | 0.42; 0.43; none lost | 0.47; none lost | met |
| ... memory | 64 MiB while they keep up | 48 (**70**); 20 (46) MiB | 11 (13) MiB | over it in one run |
| Current after a 5 s pause | 7 s | 2.0; 2.0 (2.9) s | 6.3 (7.0) s | met |
| The busiest publisher (185,000 msg/s) | one core | | 0.67; 0.82 with a paused desk and a lossy one | met |
| ... memory over its window's payload | 1.5 times, flat | | 1.20 to 1.30; 515 to 523 MiB over ten minutes, level for the last two | met |
| A `publish` call, p50 | 200 ns | | 81 to 90 ns | met |
| ... p99.9 | 20 µs | | 0.5 to 0.7 µs | met |
| Idle publisher; idle desk | 2% of a core | | 0.9%; 0.4% | met |

The desk rows share their machine with all 40 publishers of `peak.toml` at full rate, which take 20 cores or more. A desk's figure includes the lab's
checker and its system calls, but not the kernel's delivery to its socket, which runs on other CPUs. With CPUs shared, a desk is also charged for
whatever switching interrupts it, and at twice the load that is enough to put it behind.

**The desks' tails are not good.** With a core each, the p99.9 was 16 to 19 (558) ms for one desk and 120 to 771 (1,278) ms for three, against 3 and 10 ms
with CPUs shared. The hosts withheld CPU time in both sets of pinned runs, and we have not separated that from the pinning. A desk held up for some
tens of milliseconds can stay behind for a second.

## One machine, on the kernel's multicast

Real processes in network namespaces, with offloads off, on a 32-core virtual machine that ran nothing else: 300,000 messages
a second, 40 publishers and 13 or 14 subscribers. The `baseline` tag and 15796b4 took turns, three times each, at all five workloads.
A cell is the median of the three runs, with the worst in brackets; a bare 0 or "infinite" holds for all three.

```sh
make lab
target/release/lineside-lab run workloads/peak.toml --net multicast --rate-div 10 --desk-div 100 --seed 401 --json peak.json
```

| Workload | Version | Healthy pairs lost | p50, ms | Worst desk's p99.9, ms | Freeze, ms | NAKs | Publishers' packets, millions | Wire, desks | Cores a desk |
|---|---|---|---|---|---|---|---|---|---|
| `peak-clean` | `baseline` | 0 (383,690) | 202 (237) | 6,840 (infinite) | 6,991 (infinite) | 1,668,582 (2,114,173) | 11.5 (14.0) | 5.43 (7.03) | 0.69 (0.72) |
| `peak-clean` | 15796b4 | 0 | 0.85 (1.29) | 4.7 (13.0) | 20.4 (25.4) | 222 (1,140) | 4.5 (4.6) | 1.59 (1.59) | 0.36 (0.36) |
| `peak` | `baseline` | 0 | 270 (276) | 5,671 (8,561) | 5,955 (8,992) | 1,385,686 (1,779,438) | 11.4 (13.2) | 4.81 (6.45) | 0.67 (0.70) |
| `peak` | 15796b4 | 0 | 0.97 (1.45) | 10.5 (20.4) | 54.4 (121) | 45,749 (49,820) | 5.3 (5.3) | 1.83 (1.84) | 0.38 (0.39) |
| `shared-loss` | `baseline` | 0 (36,987) | 255 (269) | 5,819 (infinite) | 5,986 (infinite) | 1,768,262 (2,372,680) | 13.0 (15.6) | 5.76 (8.37) | 0.71 (0.72) |
| `shared-loss` | 15796b4 | 0 | 0.98 (1.36) | 9.3 (21.0) | 24.8 (40.6) | 43,088 (45,760) | 5.3 (5.3) | 1.81 (1.82) | 0.38 (0.38) |
| `congested-port` | `baseline` | 5,607 (176,076) | 245 (295) | infinite | infinite | 2,939,968 (3,701,460) | 23.2 (25.1) | 5.71 (7.04) | 0.64 (0.68) |
| `congested-port` | 15796b4 | 0 | 0.90 (1.35) | 6.8 (46.6) | 22.8 (78.5) | 51,831 (54,594) | 9.1 (9.2) | 1.61 (1.61) | 0.36 (0.37) |
| `bad-day` | `baseline` | 36,869 (98,722) | 239 (284) | infinite | infinite | 3,799,297 (4,159,908) | 26.9 (28.0) | 6.15 (6.97) | 0.65 (0.66) |
| `bad-day` | 15796b4 | 0 | 0.98 (1.36) | 5.6 (16.3) | 19.1 (39.0) | 93,647 (101,767) | 10.8 (11.0) | 1.80 (1.81) | 0.36 (0.36) |

`peak` alone was run again in the same way for **9b22dea**, with `--seed 702`. No run had a violation.

| Version | Healthy pairs lost | p50, ms | Worst desk's p99.9, ms | Freeze, ms | Wire, desks | Cores a desk |
|---|---|---|---|---|---|---|
| `baseline` | 0 (1,505) | 266 (308) | 7,636 (infinite) | 7,745 (infinite) | 5.26 (5.62) | 0.65 (0.72) |
| 9b22dea | 0 | 1.13 (1.91) | 5.3 (16.8) | 29.8 (30.2) | 1.85 (1.85) | 0.26 (0.27) |

And again for **8a9975e**, with `--seed 909`, on another machine of the same size that was otherwise idle. No run had a violation.

| Version | Healthy pairs lost | p50, ms | Worst desk's p99.9, ms | Freeze, ms | Wire, desks | Cores a desk |
|---|---|---|---|---|---|---|
| `baseline` | 0 (34,385) | 151 (154) | 7,218 (infinite) | 7,261 (infinite) | 8.83 (9.58) | 0.78 (0.81) |
| 8a9975e | 0 | 0.86 (0.87) | 4.8 (9.2) | 24.7 (25.2) | 1.94 (1.94) | 0.23 (0.23) |

And for **6b9b78c**, in the same way, with `--seed 912`. No run had a violation.

| Version | Healthy pairs lost | p50, ms | Worst desk's p99.9, ms | Freeze, ms | Wire, desks | Cores a desk |
|---|---|---|---|---|---|---|
| `baseline` | 0 | 118 (144) | 5,450 (5,952) | 5,598 (6,081) | 9.60 (9.88) | 0.72 (0.76) |
| 6b9b78c | 0 | 0.95 (0.96) | 9.9 (23.8) | 32.2 (41.3) | 1.92 (1.92) | 0.22 (0.22) |

That tail is mostly the machine's. Alternating with 8a9975e on seeds 913 to 916, 6b9b78c gave 3.5, 3.4, 3.3 and 5.4 ms against 3.9, 6.0, 30.4 and 3.1, and its worst freeze was 68 ms against 48.

The checker found no violation in any of the first table's 30 runs. At 15796b4 no healthy desk lost a message, and no freeze was over 122 ms.
**The baseline lost messages at healthy desks in 8 of its 15 runs,** with notices, out of 11 to 21 million pairs a run. A lost pair counts as infinitely late.

- **The baseline overloads this test bed,** so its latencies are those of a collapse, and do not say what it would do on real switches.
  The kernel's switching overflowed in all its runs, by 0.5 to 2.2 million packets, which is why it NAKs on a clean network.
  At 15796b4 it overflowed only in `congested-port`, by 41 to 120. Each version ran on its own test network, and the tag's
  still floods IGMP reports (mended in 0c9fc43).
- **The tails of 15796b4 include waiting for a CPU.** The bus and the kernel's switching kept 22 to 25 of the 32 cores busy, and
  in every run some desk spent 21 to 44% of its time waiting for one. All its worst latencies are from the first round, in which the virtual machine's
  own host held its CPUs back for 624 s in all, against 4 and 1 s in the other two (404, 73 and 1 s in the baseline's rounds).
- **Both versions lost messages, with notices, at desks whose fault outlasts the window.** In `congested-port` the 100 Mbit/s port cost
  188,049 to 195,901 pairs (the baseline: 199,754 to 216,725), and in `bad-day` the desk cut off for 15 s lost 164,437 to 164,905 (164,952 to 171,384).
  In two runs the baseline also lost 15,211 and 22,096 at the ports of 1 Gbit/s. After any fault, 15796b4 was current again within 3 s, and the baseline in 3 to 32 s.

### Earlier runs, on a crowded machine

`peak` on a 32-core virtual machine of which **other work was using about half**. A desk spent up to a quarter to two fifths of its time
waiting for a CPU. Each cell is `baseline` / 9b769de, from single runs made one after the other. Desks ÷ 200 is 8 to 11 subscribers, and ÷ 20 is 54.

| | p50, ms | Worst desk's p99.9, ms | Freeze, ms | NAKs | Publishers' packets, millions | Cores a desk |
|---|---|---|---|---|---|---|
| Rate ÷ 20, desks ÷ 200 | 0.97 / 0.80 | 1,520 / 6.0 | 1,803 / 29.5 | 70,840 / 19,318 | 7.0 / 3.9 | 0.42 / 0.23 |
| Rate ÷ 8, desks ÷ 200 | 137 / 0.84 | 2,655 / 6.1 | 3,251 / 20.4 | 1,257,099 / 37,111 | 13.7 / 5.7 | 0.58 / 0.24 |
| Rate ÷ 200, desks ÷ 20 | 0.94 / 1.22 | 12.9 / 136 | 51.6 / 335 | 21,782 / 39,986 | 1.3 / 1.6 | 0.13 / 0.08 |
| The same again | 0.89 / 0.98 | 13.9 / 64.4 | 70.8 / 111 | 21,483 / 38,618 | 1.3 / 1.6 | 0.15 / 0.09 |

**With more desks and little traffic, the tail of 9b769de was worse than the baseline's,** in a third run too
(69 ms). It comes in episodes of a few seconds; in the run that we looked into, control traffic doubled during them. The
simulator shows none (2.5 ms at that scale). At 4ca7bca, on ten cores, the order was reversed in four pairs of runs out of four (4 to 15 ms against 9 to 51),
though the freeze was still worse. [The episodes](real-runs.md#many-desks-and-little-traffic) came when the machine had no CPU to spare.

With the machine fully taken by other work, both versions broke down: at rate ÷ 50 and desks ÷ 50, with a desk waiting for a CPU
three quarters of the time, 9b769de lost 39,051 healthy pairs and gave 10 notices after their deadline, and at ÷ 10 and ÷ 200 the
baseline lost 157,559 and missed 964 deadlines. No such run showed a silent gap between messages, a duplicate or a wrong order.

### A thousand desks on one machine

All 1,080 subscribers start, but **this machine does not carry them**, even at `--rate-div 10000` (300 messages a second).
Heartbeats alone are 860,000 packet copies a second. `peak` at 9b769de, with `--desk-div` 4, 2 and 1:

| Subscribers | p50, ms | Worst desk's p99.9, ms | Healthy pairs lost | Violations |
|---|---|---|---|---|
| 270 | 0.6 | 85 | 0 of 224,183 | none |
| 540 | 40.1 | 10,891 | 0 of 448,154 | none |
| 1,080 | 3,310.7 | infinite | 52,167 of 895,797 | 15,979 unsettled, 62,801 late |

In the last run desks sent 4.1 million control packets, about three times their regular reports, so retries feed the overload.
The same desks with only four publishers failed too (180,710 late), with the kernel's switching overflowing.

### Half an hour of faults

`make soak` passes at 15796b4: 4 publishers, 12 desks, 2,000 messages a second, 1% loss and 354 random faults. Every promise was kept
over 14.3 million deliveries, no healthy desk lost a message, and no watched process held more than 15 descriptors or 15 MiB.

From the second ten minutes to the third, the least that the bus held moved by 2 KiB at most at a desk, and by +83 and -131 KiB at the two
watched publishers, whose hot topics move. Resident memory rose by 0.8 to 3.4 MiB: the lab's own timeline takes 0.8, and the
largest rise came with that desk's largest backlog. [The journal](real-runs.md#the-soak) has the runs that failed before.

## Many machines, over the UDP fabric

With all 1,080 subscribers on 200 machines at a tenth of the rate, **no promise was broken and no healthy desk lost a message,** in
`peak`, `peak-clean`, `shared-loss`, `bad-day` and under real faults. **No such run kept its freeze within 250 ms.** Each figure
is from one run. [Earlier versions](#earlier-runs) lost messages there.

The machines were virtual, differ in speed by up to a factor of 2, and are joined by tunnels. A packet took about 2.5 ms from
process to process, and in every run some paths stalled for half a second or more. Those stalls are in every latency below.
Clocks put each latency out by at most 1.5 ms between typical machines; the bound for the worst two is beside each run. Every
run has all 40 publishers and 2,000 topics. [lab.md](../docs/lab.md#many-machines) explains the commands.

### All 1,080 subscribers, at a tenth of the rate

46 million deliveries a second, at 5dc1061.

```sh
# 60 relays of 2 cores, 20 publishers' machines of 3, and 120 desks' machines of 4
lineside-lab run workloads/peak.toml --net fabric --rate-div 10 --machines FILE --stripes 10 --index N --out DIR
```

| Workload | Healthy pairs lost | p50 | p99.9 | Median and worst desk's p99.9 | Freeze | Desks within 250 ms | Clocks | Fabric's p99.9, greatest |
|---|---|---|---|---|---|---|---|---|
| peak | 0 of 914 million | 3.3 ms | 670 ms | 65, 1,338 ms | 2,111 ms | 560 | ±3.1 ms | 123, 872 ms |
| peak-clean | 0 of 914 million | 3.0 ms | 21 ms | 18, 49 ms | 304 ms | 1,071 | ±3.0 ms | 22, 1,008 ms |
| shared-loss | 0 of 914 million | 3.1 ms | 195 ms | 39, 827 ms | 1,053 ms | 784 | ±2.8 ms | 60, 1,180 ms |
| bad-day | 0 of 1,805 million | 3.2 ms | 3,553 ms | 31, 5,358 ms | 5,991 ms | 808 | ±4.2 ms | 145, 631 ms |
| machines-fail | 0 of 2,381 million | 3.3 ms | 1,934 ms | 43, 5,395 ms | 5,845 ms | 583 | ±5.2 ms | 110, 4,620 ms |

Four more runs were made on these machines. The first was 3 s of `peak-clean` with a window of 2 s, to open the tunnels. It broke no
promise, but **lost 293 healthy pairs,** with notices. The other three were `bad-day`, `peak-clean` and `shared-loss`, whose desks' records
we deleted by mistake, and which we therefore made again. They have no verdict, and were rougher: their publishers sent 1.3, 0.03 and 0.46
million catch-up packets, against 0.84, 0.001 and 0.05 in the table's runs.

In `peak`, a desk used 0.10 of a core and a publisher 0.25. The switches used 86 cores and the bus 114, apart from the tunnels.
Seen from inside, the median desks' machine was 49% busy (at most 68%), a relay 49% (59%) and a publishers' machine 40% (48%).
Seen from their hosts during `machines-fail`, with the hosts' work on their traffic, the median was 86%, and some relays were
at 100%. The records came to under 19 MB a run.

What limits the rate is the relays and their tunnels. The median relay sends 1.1 Gbit/s and the busiest 2.0, and those near that
fell behind. By extrapolation from the 38 subscribers below, full rate would take a machine for each desk and some 1,200 Gbit/s of copies: about
a thousand such relays, or switches that do multicast.

### Whose freeze it is

Switches record every time that a trunk is more than 100 ms out of date, and `report` sets each desks' machine's slowest delivery against
the longest such stall on its paths. Pairs of figures are the median machine and the worst.

| Workload | Machines with no stall | Their slowest delivery | The others' longest stall | Their slowest delivery, beyond that stall |
|---|---|---|---|---|
| peak | 55 of 120 | 66, 234 ms | 638, 875 ms | 404, 1,402 ms |
| peak-clean | 60 | 32, 83 ms | 270, 1,004 ms | 0, 0 ms |
| shared-loss | 52 | 63, 415 ms | 511, 1,178 ms | 0, 541 ms |
| bad-day | 18 | 61, 82 ms | 507, 649 ms | 0, 5,724 ms |

A stall is the network's, though the bus's own traffic can bring one about, and the fabric goes round those of a single trunk. The last column
is the bus's. **It is slow to recover behind a relay that has no room to spare.** In `bad-day` and `machines-fail`, every freeze above 1.7 s
was among the 180 desks of one block, whose relays were already near their limit. In `bad-day` stalls of 100 to 200 ms there set off
some 100,000 NAKs and as many repairs a second, which filled those relays, and the desks were up to 4 s behind before the
workload cut 40 of them off for 3 s more. The other 900 desks' freeze was 332 ms. The simulator now reproduces such a storm, and
[the ration](jam.md) cures it there. **It has not been tried on machines.**

### Real faults

The `machines-fail` run above, with `--real-faults 1,2,3,4,5,6,7,8`. Its verdict is "incomplete", as it must be with a machine destroyed.

| Fault | Really, s | Scored as, s | Pairs lost at its targets | Current again after |
|---|---|---|---|---|
| A desks' machine destroyed | 4.1 on | 4 on | Its 9 records are named as missing | |
| A publishers' machine loses power and comes back | 10.1 to 11.4 | 10 to 15 | 1,672, of the two dead epochs | 0.11 s |
| A desks' machine paused | 18.1 to 22.8 | 18 to 24 | 0 | 0.90 s |
| Nothing reaches one desks' machine | 26.0 to 31.5 | 26 to 31, too short | 0 | 1.94 s |
| 18 desks' machines partitioned | 35.0 to 39.8 | 35 to 40 | 0 | 6.6 s |
| Two wall clocks stepped by an hour | 48.1 and 48.5 on | 48 on | No broken promise | |

In `bad-day` the paused desk was current after 2.4 s, the one cut off for 15 s after 3.2 s, and the rack, which is in the slow block, after 11.6 s.

### Against the simulator

Packets a second, real and then simulated, at 5dc1061 with `--duration 4`. With `delay_us = 600` and `jitter_us = 200` the
simulator has the same median latency. We first gave it 400 and 1,000, which has too, but predicts twice the NAKs and repairs
in `peak` (13,930 and 12,740). So the jitter was chosen after seeing the real figures.

| Run | NAKs | Repairs | Parity | Catch-up |
|---|---|---|---|---|
| peak, the median moment | 7,362 and 6,860 | 6,592 and 6,250 | 231,202 and 237,860 | 1,075 and 0 |
| peak, the mean | 17,336 and 6,841 | 16,221 and 6,262 | 231,153 and 238,068 | 6,858 and 0 |
| shared-loss, the median moment | 3,908 and 3,050 | 150 and 40 | 231,580 and 237,840 | 0 and 0 |
| shared-loss, the mean | 8,771 and 4,872 | 10,765 and 59 | 231,597 and 238,064 | 2,346 and 0 |

The means include the stalls, of which the simulator has none. In `shared-loss` a lost packet drew 1.29 NAKs on average, and 1.32 in the simulator.

### Machines of one core

`peak` at e1c2e15, with `--rate-div 200 --stripes 5`, on 170 machines: 30 relays, 10 for publishers and 130 for the 1,080 subscribers.
No more machines were to hand: the bus sets no such limit. No promise was broken and none of 46 million healthy pairs was lost, nor any
in 3 s of `peak-clean` before it. The machines were overloaded: a relay was 62% busy and had another 32% taken by its host. So p50 was 31 ms, p99.9 400 ms and the freeze 2,146 ms
(clocks ±4.7 ms), where the fabric's own delay was 22, 367 and 1,057 ms. The switches used 28 cores and the bus 64.

### Full rate, 38 subscribers

These runs are from before catch-up was reworked, on machines of 3 to 5 cores, and were not repeated.

```sh
# 60 relays, 40 publishers' machines and 38 desks' machines (earlier runs: 48 relays and --stripes 12)
lineside-lab run workloads/peak.toml --net fabric --desk-div 30 --machines FILE --stripes 20 --index N --out DIR
```

| Version, workload | Machines | Healthy pairs lost | p50 | p99.9 | Worst desk's p99.9 | Freeze | Clocks | Fabric's p99.9, greatest |
|---|---|---|---|---|---|---|---|---|
| Classical (3e67d03), peak | 126 | 8,245,916 of 320 million | 4.5 ms | infinite | infinite | infinite | ±3.1 ms | 77, 1,016 ms |
| The same, at a quarter of the rate | 126 | 0 | 2.4 ms | 50 ms | 476 ms | 685 ms | ±3.3 ms | 13, 532 ms |
| b7829b0 with the fabric of 174a60f, peak¹ | 126 | 7,137 | 2.4 ms | 8,072 ms | 9,964 ms | infinite | ±3.2 ms | 106, 1,024 ms |
| The same, peak-clean¹ | 126 | 0 | 2.1 ms | 865 ms | 1,411 ms | 1,460 ms | ±3.1 ms | 96, 1,008 ms |
| **8e31152, peak** | 138 | **0** | 2.4 ms | 2,466 ms | 2,661 ms | 2,692 ms | ±2.9 ms | 53, 1,188 ms |

¹ One desk's record is missing.

In the last run a desk used 0.23 of a core (at most 0.34) and took in 1.2 Gbit/s, and a publisher used 0.51. The switches
used 37 cores in all, and the bus 29.

### Against a clustered broker

Three nats-server 2.9.10 nodes and the stock client, with 40 feeds of 750 msg/s and 32 desks that each take six of them.
That is a hundredth of the peak rate. The figure is the longest that a desk heard nothing from one of its feeds.

```sh
cc -O2 bench/broker/client.c -o client -lnats
nats-server --cluster_name c --cluster nats://0.0.0.0:6222 --routes nats://A:6222,nats://B:6222,nats://C:6222  # on each
./client desk nats://A:4222,nats://B:4222,nats://C:4222 INDEX 25          # 32 of these, and then
./client feed nats://A:4222,nats://B:4222,nats://C:4222 INDEX 25 750      # 40 of these
```

| What fails | Median desk | Worst desk | Messages missed |
|---|---|---|---|
| Broker: nothing | 65 ms | 87 ms | 0 |
| Broker: a server is killed | 1,007 ms | 1,022 ms | 442 |
| Broker: a server's machine loses power | 277 ms | Over 16 s: 9 desks were still silent at the end | 9,499 or more |
| Broker: a server's machine is destroyed | Over 60 s | Over 60 s: 31 desks were still silent at the end | Not known |
| Broker: a server is cut off, with `PING_MS=1000` | 2,205 ms | 2,291 ms | 168,744 |
| Lineside: a desks' machine is destroyed, 38 subscribers at a quarter of the rate | | 400 ms (135 ms just before) | 0 |
| Lineside (5dc1061): the same, 1,080 subscribers at a tenth | | 107 ms (164 ms just before) | 0 |
| Lineside (5dc1061): a publishers' machine loses power, 1,080 subscribers | | 162 ms (118 ms just before) | 0 from the others |

Lineside's rows give the greatest latency of any healthy pair in the two or three seconds after the fault. Paths stalled
for as long without any fault, so these are upper bounds on the faults' effect. Over their whole length the runs had freezes
of 730 ms (the first row, whose commit was not noted, but is older than b21bf8a) and 5,845 ms. A publisher's own topics are silent while it is down.

### The targets

| Target | |
|---|---|
| No violation | Met in every run of the present version that has a verdict |
| Nothing lost at a healthy desk | Met in the five runs with 1,080 subscribers, and on the small machines. **Missed** in a warm-up with a window of 2 s |
| Freeze at most 250 ms | **Missed** in every run with 1,080 subscribers. Where no path stalled, met in three runs of four |
| p99.9 at 1% loss within 3 times that with none | **Missed:** 32 times, and 3.5 at the median desk. The fabric's own p99.9 differed 5.6 times between the two runs |
| NAKs and repairs within 1.5 times the simulator's | Met in the median moment once its jitter was corrected, but for the few repairs of `shared-loss`. **Missed** over whole runs |
| 1,000 desks on up to 1,000 small machines | Run on 170 only |

### Earlier runs

On 200 machines of 3 to 5 cores, with all 1,080 subscribers at a tenth of the rate. [The journal](catch-up-collapse.md) says why they lost messages, always with notices.

| Version, workload | Healthy pairs lost, at so many desks | Median desk's p99.9 | Freeze | Clocks | Fabric's p99.9, greatest |
|---|---|---|---|---|---|
| 8e31152, peak | 720,977, 29 | 243 ms | infinite | ±3.4 ms | 120, 1,020 ms |
| 8e31152, peak-clean | 33,651, 2 | 12 ms | infinite | ±3.2 ms | 126, 2,032 ms |
| 8e31152, shared-loss | 0 | 15 ms | 1,016 ms | ±3.1 ms | 19, 1,016 ms |
| 8e31152, bad-day | 199,820, 19 | 63 ms | infinite | ±4.6 ms | 91, 1,180 ms |
| 8e31152, machines-fail | 11,608,555, 132 | 268 ms | infinite | ±5.8 ms | 121, 4,719 ms |
| 8e31152, peak² | 0 | 16 ms | 487 ms | ±2.6 ms | 21, 999 ms |
| 8e31152, peak-clean² | 0 | 90 ms | 265 ms | ±2.7 ms | 75, 1,106 ms |
| 8e31152, peak at a quarter of the rate² | 0 | 480 ms | 1,364 ms | ±2.5 ms | 123, 1,004 ms |
| 407b416, peak³ | 129,809, 13 | 53 ms | infinite | ±3.1 ms | 119, 1,147 ms |
| 407b416, peak-clean³ | 0 | 13 ms | 1,019 ms | ±3.2 ms | 22, 1,020 ms |

² Only 117 desks' records were kept, and others may well have lost messages.
³ A relay never came up, so 180 desks could not hear four publishers, and **both runs failed the checker,** with 7,642 unsettled
streams. The figures are for the other 891 subscribers.

On 24 machines, with 108 subscribers at a tenth of the rate, the bus of 0db8afb broke no promise. The desks' machines were 44 to 48% busy, the switches used
9 to 10 cores and the bus 16 to 18. Both `bad-day` runs collapsed, which led to [the last fix](catch-up-collapse.md#a-jam-needs-no-crowd).

| Workload | Healthy pairs lost | p99.9 | Freeze | Clocks | Fabric's p99.9, greatest |
|---|---|---|---|---|---|
| peak, while one tunnel was still opening | 0 | 4,261 ms | 6,508 ms | ±2.2 ms | 56, 8,520 ms |
| peak-clean | 0 | 477 ms | 731 ms | ±2.1 ms | 81, 506 ms |
| peak | 0 | 42 ms | 149 ms | ±2.2 ms | 33, 121 ms |
| bad-day | **13,679,118** of 179 million | infinite | infinite | ⁴ | 65, 528 ms |
| peak, with detours | 0 | 45 ms | 149 ms | ⁴ | 42, 132 ms |
| bad-day, with detours | **428,725** | infinite | infinite | ±2.7 ms | 90, 295 ms |

⁴ Some machine took the next run's clock for this one's, and claimed an error of most of a minute. So lateness was judged too leniently in these two.

The first three runs were trials of the classical bus on 12 machines, at commits that were not noted. With 36 subscribers at a tenth of the rate, `peak`
lost 724,663 healthy pairs, most behind one slow machine, and `peak-clean` none, with a freeze of 1,457 ms. A small
workload with every real fault lost no healthy pair, and showed [a fault in the fabric](fabric.md#what-failed).

## What the mends cost

Wire format 3 (bdeb1f8) against 6 (a2835e8 simulated, and d5e542b real), alternately, on a 32-core virtual machine that ran nothing else. In the real runs its cores waited for their host for up to 9% of the time. No run lost a message. Recovery times were not measured again.

```sh
lineside-lab sim workloads/peak.toml --duration 4                                                # simulated at full size, one run
lineside-lab run workloads/peak.toml --net multicast --rate-div 10 --desk-div 100 --seed 51251   # real, three runs, with about 24 cores busy
```

| | Simulated: before | after | Real: before | after |
|---|---|---|---|---|
| p50, ms | 0.21 | 0.68 | 1.18 to 1.27 | 1.70 to 2.99 |
| p99.9, ms | 1.15 | 2.42 | 5.6 to 6.5 | 23 to 25 |
| The worst desk's p99.9, ms | 1.17 | 9.6 | 6.6 to 8.7 | 28 to 33 |
| Freeze, ms | 21 | 243 | 23 to 27 | 127 to 176 |
| Wire over payload: a desk | 1.98 | 2.10 | 1.85 to 1.86 | 1.82 to 2.00 |
| ... a publisher | 2.75 | 1.62 | 1.71 to 1.72 | 1.40 to 1.48 |
| Cores: a desk | 0.47 | 0.45 | 0.31 | 0.35 to 0.38 |
| ... a publisher | 0.20 | 0.11 | 0.45 to 0.46 | 0.43 to 0.46 |

At wire format 4 (0677bcb) the simulated freeze was 51 ms. It has probably grown because [a new load begins on long blocks](bugs/a-new-load-freezes-desks.md). One real run of three then froze for 536 ms with no fault, which
was never traced and has not recurred.
