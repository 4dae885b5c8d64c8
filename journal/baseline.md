# The baseline

The tag `baseline` is commit 0757000: numbered packets, a fixed hash of topics to groups, NAKs after an RFC 5401 backoff,
multicast resends under a rate cap, and probes for a lost tail. It already has the [two layers](two-layers.md), so a desk
with a long gap fetches it by unicast. That makes it kinder to a paused desk's neighbours than the classical design.

## At full size it collapses, and keeps its promises

Simulated, seed 101, every workload at its full length:

| Workload | Violations | Healthy pairs lost, with notices | Most NAKs a second |
|---|---|---|---|
| `peak-clean` | 0 | 88% | 119,350 |
| `peak` | 0 | 90% | 134,575 |
| `shared-loss` | 0 | 88% | 169,432 |
| `congested-port` | 0 | 90% | 124,853 |
| `bad-day` | Needs over 32 GiB | | |

It does not need loss to fail. The hash brings a desk nearly twice what it wants, in small packets and their probes, which
is more than its core can take. Sockets overflow, every desk falls behind, and all of them fetch by unicast at once. That
was the starting point for [the topic map](topic-map.md), [parity](parity.md) and [shared catch-up](catch-up.md).
At this tag the simulator divides a whole run's work by the feed's duration, so its CPU and wire figures for such runs mean little.

## The shootout

`fanout` (4 publishers, 32 desks, 150,000 msg/s) on kernel multicast, both versions in one command, median of three runs with the
worst in brackets. **The machine was busy** (load average about 50), which sets the tails of both. Nothing was silent, noticed,
duplicated, reordered or corrupt, and the paused desk got everything from both.

```sh
make shootout-adapter   # at each commit
bench/shootout/run fanout --adapter baseline.so --adapter lineside.so --conditions 0,1,1s,pause
```

| Version | Loss | Delivered % | p50, ms | p99, ms | p99.9, ms | Desk's CPU, s | Bytes arriving for each wanted |
|---|---|---|---|---|---|---|---|
| baseline | 0% | 100 | 0.59 | 5.11 | 8.91 (11.8) | 0.63 | 1.53 |
| 407b416 | 0% | 100 | 0.57 | 4.72 | 7.08 | 0.48 | 1.23 |
| baseline | 1% | 100 | 0.57 | 5.64 | 9.7 (12.1) | 0.87 | 1.61 |
| 407b416 | 1% | 100 | 0.54 | 5.64 | 10.5 (16) | 0.72 | 1.33 |
| baseline | 1% shared | 100 | 0.54 | 4.72 | 7.08 (11.5) | 0.78 | 1.53 |
| 407b416 | 1% shared | 100 | 0.54 | 4.33 | 6.68 | 0.66 | 1.27 |
| baseline | pause | 100 | 0.54 | 4.46 | 6.42 | 0.51 | 1.53 |
| 407b416 | pause | 100 | 0.47 | 4.06 | 6.16 | 0.41 | 1.23 |

With five listeners a topic, no lane gets parity, so the two repair alike. The later version saves a desk CPU and bytes.

## Scaled down, on real processes

On kernel multicast all five kept every promise: see [real runs](real-runs.md), and [the first measurements](first-measurements.md) for the
comparison with the present protocol.

Over the fabric on one busy machine (`--rate-div 200 --desk-div 100`), the five were run twice and nine runs passed. The
second `congested-port` **failed**, with 686 late notices and 3,603 healthy pairs lost; the cause was not established. At
749e1cc all five were run at once (`--rate-div 200 --desk-div 200`) on a machine that was already full. They kept every promise,
with freezes of 2.5 to 5.8 s, and `congested-port` lost 297 healthy pairs, with notices. No run showed a silent gap between
messages, a duplicate, a wrong order or mixed epochs.
