# The fabric, and a thousand desks on real machines

The runs and their verdicts are in [the first measurements](first-measurements.md). This is why the fabric is as it is, and what went wrong.

## What the machines could do

Virtual machines whose traffic goes through TCP tunnels in user space. Measured first, with a plain UDP program on four
machines of 8 cores, each sending to the other three:

| Datagrams from each machine | Lost | Round trip: median, p99 | Cores |
|---|---|---|---|
| 10,000/s of 1,000 B | under 1% | 0.8 to 1.3 ms, 1.4 to 1.8 ms | 0.6 to 1.0 |
| 80,000/s of 1,000 B | up to 1% | 1.5 to 2.3 ms, 4 to 6 ms | 1.1 to 1.6 |
| 10,000/s of 8,000 B | none to speak of | 1.0 to 1.3 ms, 1.5 to 1.9 ms | 0.9 to 1.2 |
| 30,000/s of 8,000 B | 11 to 23% | 2 to 37 ms, 44 to 113 ms | 0.8 to 1.5 |

So datagrams cost and bytes hardly do, until a machine passes about 1.5 Gbit/s each way. Monotonic clocks drifted by 12 to
17 µs a second. Between single pairs, left alone for 32 s at 25 to 400 Mbit/s, the longest round trip was 3 to 361 ms.

## Decisions

These follow from the figures above. Rivals were not built.

- **The tree is only carriage.** A switch for each rack would have mirrored the format, but costs four hops of half a
  millisecond and a core that no one machine can be. Faults are acted out at the first switch and the last, and chance
  comes from a hash of the packet's name, so a rack spread over five machines still loses the same packets.
- **Relays are striped by publisher, not by group.** Groups would balance better, but a heartbeat could then overtake
  the data that it describes, and the bus would be blamed for the NAKs.
- **A switch rests 25 µs for each bundle that it has just sent,** up to 1 ms. A quiet switch adds no wait, and a busy one
  sends about 40,000 datagrams a second, whatever the load.
- **Clocks are set once, and their drift is measured, not corrected.** The bound was 1.1 to 1.5 ms between typical
  machines. That is too coarse for the median, and fine for the tail.
- **Real faults are declared beforehand,** because desks score themselves as they go, which is what keeps a record near
  12 KB. The log only shows whether each fell within its span.
- **A stalled trunk is gone round,** through a relay that reaches its far end, once its greetings are 50 ms old. We first counted silence, and
  missed both a trunk that trickles and one that had never opened. On 24 machines the long stalls were of single trunks. On 200 most were of
  many trunks of one machine at once, which no detour helps. In `peak-clean` there, three trunks stalled for a second and the freeze was 304 ms, but
  we have no run on the same machines without detours. In `peak` they carried 0.1% of the bundles.

## What failed

- **A destroyed machine froze other desks for 1.16 s** (12 machines). The fabric's own delay showed the same second, and the
  median desk suffered it. We took it to be a tunnel that blocks on its backlog for the dead peer, and made a switch stop
  sending to a silent one. In two later runs the p99 did not rise by more than 1 ms when a machine was destroyed, and the
  greatest latency just after it was 400 and 283 ms. We did not look inside the tunnel to confirm the cause.
- **Stalls of 0.25, 0.5 and 1 s between machines** came in every run, with the machines half idle. Our guess was the
  tunnels' congestion control draining its pipe every 10 s, but steady traffic between pairs did not show that. Unexplained.
  They set the freeze of every run, and they exposed a real fault in the bus: see `catch-up-collapse.md`.
- **Catch-up was slower than the live feed** at full rate: desks kept sliding back even after the feeds had stopped. The
  simulator, given the same delays, caught up in 1.45 s. The pacer allowed a burst of only 200 µs, and a real thread
  wakes later than that (fixed in 2f9103f). The same run then lost nothing.
- **Our own slips.** The records of 107 of 120 desks' machines, for three runs, were deleted before they were collected.
  One machine's were lost with it in each of the full-rate runs, by destroying it in a later run first. Two runs meant
  for the new protocol were made with the classical one, and now serve as its baseline.
- **There was no run on more than 200 machines.** Those took 8 minutes to start, and a second request for 200 was refused.
  Of a third set, two never came up. One was a relay, and the fabric has no way round a missing relay, so both runs on
  that set failed the checker at the desks behind it. Later sets of 202 and 170 came up whole. Starting them took more than
  half of the time that we held them.
- **The same slip again.** Three runs' records were too large to collect at once, and were deleted before we saw that. The runs were made again.
- **Runs back to back confused the clocks.** A machine still writing its records heard the next run's timekeeper, and reported an error of 59 s, which the
  checker then allowed for. It now keeps to the first that it hears.
- **Relays of 2 cores were too small,** though they looked half idle from inside. Their hosts charged some of them 100%, and the worst freezes were in a block with one that sent 1.9 Gbit/s.

## The baseline, on one machine

`lineside-lab run workloads/NAME.toml --net fabric --rate-div 200 --desk-div 100` at the tag `baseline`, twice. The machine
had 32 CPUs and a load average of 50 to 85 both times, so the latencies mostly measure its scheduler, as the fabric's own
delay shows. Times are in ms.

| Workload | Violations, healthy lost | p50, worst p99.9, freeze | Fabric's p99.9 | Again: violations, lost | p50, worst p99.9, freeze | Fabric's p99.9 |
|---|---|---|---|---|---|---|
| peak-clean | 0, 0 | 2.2, 3,959, 4,390 | 1,876 | 0, 0 | 1.0, 40, 57 | 29 |
| peak | 0, 0 | 43.0, 4,381, 5,810 | 1,020 | 0, 0 | 4.8, 6,006, 6,905 | 2,343 |
| shared-loss | 0, 0 | 218.5, 6,577, 7,364 | 2,081 | 0, 0 | 1.5, 57, 110 | 42 |
| bad-day | 0, 0 | 1.3, 3,072, 7,007 | 492 | 0, 0 | 1.4, 3,820, 5,795 | 963 |
| congested-port | 0, 0 | 1.2, 197, 335 | 148 | 686, 3603 | 556.2, infinite, infinite | 1,851 |

**The second `congested-port` run failed,** with 686 `late`. The fabric's own delay reached 2,343 ms in it, and it lost
386,888 packets itself. We did not establish whether that explains them all, and did not run it again.

## The broker

`bench/broker/client.c` against three nats-server 2.9.10, with the stock C client 3.4.1. The load was one that it carried
without loss: 30,000 msg/s in, 144,000 out to 32 desks. The servers had 2 cores each, or 4 for the killed process. With 2,
the two survivors were fully busy after a failure. The figures are in [the first measurements](first-measurements.md). What surprised us: a killed
process is the broker's easy case. A machine that goes quiet is noticed only by pings, which by default come every two minutes.
