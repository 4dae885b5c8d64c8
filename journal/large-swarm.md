# The large swarm

**The problem.** [The swarm](swarm.md) passed a million seeds while whole control centres collapsed. Its worlds have a few desks and links
that are all but empty. All figures here are simulated.

## What it draws

| | Range |
|---|---|
| Size | 300 to 1,500 subscribers, 1 to 6 on a host; 8 to 100 publishers in 1 to 4 feeds; 200 to 5,000 topics |
| Load | 0.5 to 6 million messages a second, of 16 bytes to 200 KB; bursts of up to 200, ticks of 1 to 100 ms, lulls, moving hot topics |
| The fullest resource | A core, a port or an uplink, 0.15 to 0.6 full. One world in five is ramped to about 0.7 to 1.4 and back |
| Network | Queues of 64 KiB to 16 MiB, sockets of 208 KiB to 32 MiB, MTU 576 to 9,000, links of 10 µs to 20 ms, joins of 1 to 100 ms |
| Background | Loss of up to 5% at desks and 2% at racks and publishers, alone or in outages; copies and reordering |
| Faults | One to four of cuts, pauses, heavy loss, narrow links, slow applications, crashes and crash loops, of one host to all, for up to 12 s. Also churn, changed paths and clocks |
| Machines | Packets at 0.5 to 4 times the cost; up to 30 µs to wake; timers up to 4 ms late; holds of 4 to 256 MiB |

## Choices

- **Fit, and only then reject.** A world's size and fullness are drawn once, and speeds, costs and rates are fitted to them.
  Drawing afresh until a world was feasible would favour small, empty ones.
- **A seed's remainders fix its class,** so a batch of twenty has its exact share of full, crowded and ramped worlds.
- **Memory decides how long a crowd may be away.** A thousand desks that each hold back 100 MB a second fill 20 GiB in a fifth of a second.
  So half the worlds that would not fit get a smaller hold, which triples par, and the rest get shorter faults. Ramped ones always get the smaller hold.
  **No world has hundreds of full desks away for seconds with the default hold;** `half-away.toml` and `core-outage.toml` must still be run.
- **Shorten the fault that is to blame.** We first shortened them all alike, and a world only 0.24 full ended up with none over 70 ms.
- **Few groups only where there is room.** `fullest` does not count unwanted topics. A world has at most two streams to a group, or 1/`fullest` if that is more.
- **A process for each world,** so that one which is killed still leaves a row, and its memory does not count against the next.

## How `round-1` does

`swarm --large --commit 0323831 --seeds 20 --memory-gib 28 --world-minutes 28`, with the lab of fa3297d and the protocol of `round-1`, on 20 machines of
8 cores. Seeds count from 3,291,185,000,000. Tests 1 to 4 are: nothing savable lost, current in time, back to normal, and no collapse under a ramp.

| Seed | Subscribers | Most struck | M msg/s | Feeds, s | Fullest | Verdict | Within par | Worst p99.9, ms | Freeze, ms |
|---|---|---|---|---|---|---|---|---|---|
| 0 | 480 | 2 | 1.3 | 15 | 0.29, port | **Stable** | 2 of 3 | 25.1 | 85.2 |
| 1 | 534 | 42 | 2.1 | 22.5 | 0.52, port | Stopped at 28 GiB | 0 of 4 | ∞ | ∞ |
| 2 | 838 | 751 | 1.4 | 17 | 0.33, port | Fails 1, 2, 3; healthy desks lose | 2 of 3 | ∞ | ∞ |
| 3¹ | 321 | 200 | 2.3 | 30 | 0.59, core | Fails 1, 2, 3; healthy desks lose | 0 of 1 | ∞ | ∞ |
| 4 | 1,074 | 36 | 0.9 | 26 | 0.74, uplink, ramped | Fails 1, 3, 4; healthy desks lose | 2 of 2 | ∞ | ∞ |
| 5 | 436 | 33 | 1.0 | 21 | 0.50, port | Fails 1, 2, 3; healthy desks lose | 1 of 2 | ∞ | ∞ |
| 6 | 467 | 442 | 4.6 | 44 | 0.15, core | **Stable** | 2 of 4 | 24.3 | 197.0 |
| 7¹ | 1,440 | 1,062 | 1.7 | 14.5 | 0.58, uplink | Stopped at 28 GiB | 0 of 2 | ∞ | ∞ |
| 8 | 904 | 24 | 0.8 | 12.5 | 0.37, port | **Stable** | 0 of 1 | 13.4 | 33.1 |
| 9¹ | 1,250 | 2 | 0.9 | 30.5 | 0.91, core, ramped | Fails 1, 2, 3, 4; healthy desks lose; **`unsettled`** | 0 of 1 | ∞ | ∞ |
| 10 | 990 | 990 | 1.1 | 21 | 0.39, core | **Stable** | 5 of 5 | 1.7 | 3.9 |
| 11¹ | 946 | 946 | 1.6 | 39.5 | 0.57, uplink | Fails 1, 2, 3; healthy desks lose | 0 of 1 | ∞ | ∞ |
| 12¹ | 416 | 70 | 1.2 | 28 | 0.19, uplink | Stopped at 28 GiB | 0 of 4 | ∞ | ∞ |
| 13¹ | 768 | 68 | 1.9 | 21.5 | 0.59, uplink | Fails 1, 2, 3; healthy desks lose | 0 of 1 | ∞ | ∞ |
| 14¹ | 1,294 | 543 | 1.4 | 33 | 1.27, core, ramped | Stopped at 28 minutes | 0 of 2 | ∞ | ∞ |
| 15¹ | 1,125 | 477 | 1.7 | 14 | 0.54, core | Stopped at 28 GiB | 0 of 2 | ∞ | ∞ |
| 16 | 1,327 | 0 | 0.9 | 21.5 | 0.39, uplink | Fails 1, 2, 3; healthy desks lose; **`unsettled`** | 0 of 2 | ∞ | ∞ |
| 17¹ | 355 | 23 | 2.1 | 22.5 | 0.49, core | Killed while being judged | 0 of 3 | - | - |
| 18¹ | 1,191 | 738 | 1.1 | 16 | 0.18, core | Killed while being judged | 0 of 2 | - | - |
| 19¹ | 946 | 921 | 1.6 | 17 | 0.65, core, ramped | Fails 1, 2, 3, 4; healthy desks lose | 0 of 2 | ∞ | ∞ |

**Four of 20 were stable, and 14 of 47 faults were within par.** The faults of a world that was stopped count as missed. None of the four is more than 0.39 full.
They took 2 to 5 minutes and 4 to 12 GiB; those that failed took up to 28 minutes.

¹ These eleven were far behind before their first fault, on their background alone.

- **`unsettled`** came in two worlds. Both have churn and no crash. We did not trace either.
- **The memory cap was not enough.** Worlds 17 and 18 were stopped, and then killed at 31 GiB before they had reported. The allocator keeps what a thread has freed, so the
  judging came on top. It is now handed back first. On a sixth of world 18, made to lose more and capped at 3.5 GiB, the peak fell from 3.95 to 3.50. The two were not run again.
- **No world is struck out.** The likeliest case is 7, whose messages of 16 to 30 bytes fill 0.58 of an uplink before any header of their own.

## The small families, on the same build

| | Failed | How |
|---|---|---|
| `swarm --seeds 30000` | 36 | 29 were not back to normal, 4 were current too late, 2 had a slow healthy desk, and in 20303 a notice was `late` |
| `swarm --narrow --seeds 200` | 156 | Mostly lost messages, or never back to normal. In a few, such as 1 and 115, a message or notice was `late` |

Seeds of the first family keep their workloads. What is new for them is drawn from a stream of its own, and applies only to the second run. They are too light to be ramped.

A narrow world's link is narrow by `[network]` and not by a fault, as it was in [the earlier scenes](narrow-links.md). A lasting fault would make the desks behind it
impaired, and so excuse them.
