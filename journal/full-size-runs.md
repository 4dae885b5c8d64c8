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

**Not run:** `shared-outages` as it stands, worlds 506 and 3291185000009, `half-away`, `core-outage` and the rest of `rough/`.

**Not tried.** At the longest blocks a thin lane still sends one parity for every four or five packets, which is more than all the room that is left in worlds 503 and 515. Only parity over a longer time would free it.
