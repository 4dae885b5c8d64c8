# Packets and wake-ups

**Problem.** Profiles of real processes showed little time in our own code. A publisher's went to the kernel's path for each packet and
to waking other CPUs, and a desk's to being woken. All figures here are from one machine, on kernel multicast with wire-sized packets.

## Segmentation offload

It helps even when the cutting is done in software. A bare loop sending 1,400-byte packets into a veth took 1.15 µs a packet with `sendmmsg`, and
0.94, 0.64 and 0.51 µs in trains of 2, 4 and 8. But a train's datagrams must be the same size, and ours are not, so nearly full ones are
padded with zeros. The shootout's `ceiling` case at 1% loss and a fixed rate, at 1585d61 with one constant changed for each row; a quiet machine,
three runs of 3 s, median (worst):

| | At 400,000: publisher's CPU, s | p99.9, ms | Bytes sent a byte | At 600,000: delivered | p99, ms |
|---|---|---|---|---|---|
| **Trains, padded** | 2.47 | 2.2 (7.6) | 1.21 | 100% | 1.5 (621) |
| Trains, not padded | 2.44 | 5.0 (39) | 1.12 | 87% (53%) | ∞ |
| No trains (before 75e2e8c) | 2.46 | 5.1 (26) | 1.12 | not run | |

We expected the CPU column to fall, and it did not: at 400,000 the 10,000 ticks a second dominate. The gain is headroom, and it costs 8% more bytes
on lanes busy enough to send three full packets at once.

## A busy desk naps

Above 60,000 datagrams a second, a desk sleeps 100 µs between reads and is not woken by each. One full desk of `peak.toml` beside all 40
publishers, 1585d61, four runs of 8 s each way, in turn:

| | Cores | Reads | p50, ms | p99.9, ms |
|---|---|---|---|---|
| **Naps** | 0.41, 0.42, 0.42, 0.43 | about 24,000 | 0.79 to 0.87 | 3.2, 4.2, 4.2, 4.6 |
| Woken by each datagram (before 7b474fe) | 0.51, 0.51, 0.52, 0.65 | 37,000 to 54,000 | 0.71 to 0.78, and 29 | 4.8, 5.0, 13, 3,075 |

With one publisher, whose packets come in bursts anyway, napping is a loss: in `ceiling` at 400,000 it raised p50 from 0.25 to 0.33 ms, p99.9 from 1.3 to 2.2 ms, and a desk's
CPU from 1.25 to 1.39 s. The full desk is the job, so it stays. A lighter desk naps too, [if no publisher flushes](saturated-publisher.md#most-of-its-time-went-on-waking-desks).

## Faulting the window in

On a busy Xeon, preparing fresh pages was 23% of an overloaded publisher's time while its window grew, so `Publisher::reserve` does that beforehand. On the
quiet machine, at 400,000, it made no difference that we could measure (2.50 s without, 2.47 with).

## Sending only on lanes that somebody hears

When every desk has fallen behind and left the lanes, 73% of an overloaded publisher's packets went to nobody, while the desks starved for catch-up. Skipping such lanes is one
line. In single runs of a full desk it cut all publishers' data packets from 6.6 million to 0.65 million. But a desk that can hear and cannot speak then gets nothing, and a scenario test
rightly failed, so it was not kept. Such lanes are still sent, but since 4ca7bca their packets may take 10 ms to fill, and their probes are late.

## A core for each desk

The desk benchmark ran the desk among 80 threads of publishers and the CPUs that play the switches, wherever the kernel put it. With twice the load, a profile showed
28% of the desk's time going to the switches' interrupts, and all four runs fell behind (0.74 to 1.28 cores). The workload format gives a desk
a core of its own, and `--pin-desks` now does. Four runs then took 0.54 to 0.71 of a core, and one fell behind for a second. Pinned runs have had longer tails at the normal load, for a reason not found. That is a change in the measurement
and not in the bus, so [both are reported](first-measurements.md#speed-on-real-sockets-and-against-other-systems). Of what is left, about a fifth is our
code, a tenth is the lab's checker, and the rest is the kernel.

## A better mapping for the peers

`fanout` at 1% loss, one run of 3 s each; p99.9 in ms, and a desk's CPU in seconds:

| Groups a publisher | Aeron | PGM | NORM | Aeron at 300,000 |
|---|---|---|---|---|
| 1 | 9.2, 0.84 | 19, 0.62 | 8.3, 0.92 | delivered nothing |
| 10 | 55% delivered | 11, 0.78 | 638, 1.18 | delivered nothing |
| 50, one a topic | 5.5, 0.67 | 8.0, 0.65 | 386, 1.03 | 5.2, 0.83 |

So Aeron's collapse at 300,000 belongs to the mapping and not to Aeron. With a group for each topic it carries that rate better than we do.
