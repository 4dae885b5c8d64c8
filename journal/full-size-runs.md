# Every run at full size on the present recovery

All are simulated, one draw each, on three cores of a busy machine, where a simulated second takes one to ten minutes. **Each is shorter than its window,** so it shows no safety from loss unless it says that every backlog was paid.
*Ticking* is `rough/shared-outages` with `tick_ms = 100` and `duty = 0.2` on every feed, and `buffer_kib = 128`. Large worlds ran with the flags in their first comment.

Builds A to D are b0d63e6 with stages of [the slow start](bugs/a-new-load-freezes-desks.md). None has the allowance that desks on narrow paths now share.

| Build | Has |
|---|---|
| A | A new load begins at 16 ms, and bursts leave at 1.15 times the usual rate |
| B | It begins at 64 ms, and a crowd always backs off |
| C | Bursts leave at 1.05 times the rate of publication |
| D | One step of overflow is strain, and blocks fall sooner after a new load. As committed, but for short windows |

| Workload | Build | Seconds | Result |
|---|---|---|---|
| Ticking | b0d63e6 | 0.9, stopped | The first tick lost 6.6 million packets. The backlog of 13 million took until 0.6 s |
| Ticking | A | 3 | `LATE`: 4 desks, up to 286 ms. Every backlog was paid. A shared loss drew 10.3 NAKs, and 210 at p99 |
| Ticking | C | 2.5 | `LATE`: 2 desks, up to 269 ms. Every backlog was paid, and no queue overflowed. A shared loss drew 3.1 NAKs, and 9 at p99 |
| `cheap-network` | A | 1.6, stopped | No overflow until blocks were 1.4 ms. The supervisors' uplink was then offered 1.03, and had begun to drop packets |
| World 503 | A | 1.8, stopped | **Failing.** The uplink overflowed at 0.3 s, and the backlog grew to 19 million |
| World 503 | B | 0.5, stopped | **Failing.** The pacer let out what it had held too fast |
| World 503 | C | 6.1, stopped | No queue overflowed until the first fault, at 3.3 s. **Then failing:** after 200 desks had paused three times for 0.11 s, the backlog grew for good, to 515 million |
| World 515 | D | 2.5, before its faults | `LATE`: 6 depots, up to 1,254 ms. Every backlog was paid. The cheapest lanes fill their ports to 0.99, of which parity and repairs are 0.20. No other desk froze for 200 ms |
| World 6025838000007 | D | 2.3, stopped | **Failing** with no fault. The busiest port is offered 1.6, of which data alone is 1.1, so deliveries all but stop |
| World 3291185000016 | D | 2.15, stopped | No overflow and no growing backlog. Its faults were not reached |

## With cheaper thin streams

These ran on two cores. Builds E to H are stages of [that work](bugs/thin-streams-overflow-half-full-ports.md), and all have the shared allowance.

| Build | Has |
|---|---|
| E | Short record headers, 368 lanes, longer blocks on busy lanes, and next to no parity unasked on the longest blocks. Not kept |
| F | Those headers and lanes, and parity that comes back by degrees |
| G | Two hosts can undo the fall after a new load |
| H | 057e92d, as committed |

| Workload | Build | Seconds | Result |
|---|---|---|---|
| `shared-outages` | 42ed025 | 4 | `LATE`: 7 desks, up to 270 ms. Every backlog was paid. A shared loss drew 3.5 NAKs, and 50 at p99. Blocks stayed at 64 ms, though no queue overflowed |
| `shared-outages` | H | 3 | `LATE`: 2 desks, up to 278 ms. Every backlog was paid. A shared loss drew 4.4 NAKs, and 81 at p99. Blocks stayed at 64 ms |
| World 515 | F | 3.2, before its faults | `LATE`: 24 depots, up to 1,104 ms. Every backlog was paid. The cheapest lanes fill their ports to 0.87, where it was 0.99 |
| World 515 | G | 3.2, before its faults | `LATE`: 1 depot, 590 ms. Every backlog was paid. No other group froze for 160 ms |
| World 503 | G | 6.4, stopped | No queue overflowed until the first fault, at 3.3 s. The cheapest lanes fill the uplink to 0.83, where it was 0.88. **Then failing:** holds overflowed from 4.5 s, and the backlog had grown to 292 million |
| World 6025838000007 | E | 3, before its faults | **Failed:** healthy desks lost 12 million of 249 million, with notices. Data alone fills the busiest port to 0.86, where it was 1.1, and repairs add 0.35. [False `Silent`](bugs/a-starting-crowd-hears-silence.md) at the start |
| World 6025838000007 | E, but with the usual parity | 1, stopped | **Failing** in the same way. The code as committed was not run there |

**Not run:** the faults of worlds 515 and 6025838000007, worlds 506 and 3291185000009, `half-away`, `core-outage` and the rest of `rough/`.

**Not tried.** At the longest blocks a thin lane still sends one parity for every five packets or so, which is more than all the room that is left in worlds 503 and 515. Only parity over a longer time would free it.
No arithmetic shows that any of these worlds is beyond every bus.

## At ec06b6e

Simulated, one draw each. The worlds are at full size. The workloads have the full rate and a twentieth of the desks (`--desk-div 20`), which hides most NAKs and repairs.

| Workload | Seconds | Result |
|---|---|---|
| World 503 | 7, stopped | No queue overflowed until the first fault. **Then failing** as before: holds overflowed from 4.3 s, and the backlog grew to 483 million. Parity and repairs took 0.2 of the uplink |
| World 6025838000007 | 1, stopped | **Failing** with no fault. The busiest port is offered 1.5, and the median one 1.1 |
| `cheap-network`, `gigabit`, `five-percent`, `hiccups`, `all-pause` | All | Passed, with no notice |

**Not run:** `shared-outages` and `double`. `core-blink` was stopped before its verdict.
