# A full link that only some feeds cross passes for jitter

**Seen** on [32 machines](../a-thousand-desks.md), at 17fcd608. After a pause of 5 s, catch-up filled one of ten relays and kept it full for 25 s. Publishers sent 8.7 GB of catch-up, beside 7.4 GB of data, and healthy desks lost 581,000 messages.
At the full rate with 54 desks, they sent 45 GB beside 24.

**The simulator did not show it,** in five worlds with one narrow uplink and a deep queue. Real processes on four cores did: 8 publishers, 24 desks and four relays on loopback addresses, with one relay's output shaped by `tc htb` and a queue of 200 ms.
That queue drops the fabric's bundles, so it loses packets in bursts. Each desk printed its controller's state at every step.

**Cause.** The desks did give way at first, down to a speed of 0.02. The queue stood anyway, since a resumed publisher's backlog filled it. Then:

1. A delay that wanders while nothing is fetched counts as jitter. So a queue of 190 ms became 254 ms of jitter, and the speed rose again into the full link.
2. Failing that, a delay that is level for 2 s counts as a longer route.
3. Heavy loss is meant to overrule both. But it is reckoned over all of a desk's feeds, and counts a run as two packets. The relay dropped about a fifth of its packets, and desks read 1 to 2%.

**Fix.** Each feed also counts its own losses, in whole runs (`subscriber/catch_up/overflow.rs`). If four steps in eight are both 50 ms late and lossy, the delay is a queue, and what was learnt of jitter and the route is forgotten.
Our first try measured the queue beyond the learnt route, and so was blinded by the second cause.

Real, on four shared cores, with each pair made in turn. The relay's usual load is about 85 Mbit/s. Each cell has the runs before, and then those after.

| Relay | Trouble | Packets that it dropped, thousands | Catch-up, MB | Messages lost |
|---|---|---|---|---|
| 140 Mbit/s | 35 Mbit/s for 3 s | 49, 30 → 20, 20 | 47, 29 → 16, 20 | 9,139, 0 → 0, 0 |
| 125 | A publisher and three desks pause for 4 s | 0, 25, 36 → 4, 14, 5 | 10, 28, 40 → 15, 29, 15 | 0, 0, 1,616 → 0, 4,031, 0 |
| 110 | The same | 55 → 16 | 49 → 31 | 14,507 → 756 |
| 100 | 35 Mbit/s for 3 s | 90, 93 → 43, 43 | 60, 58 → 26, 25 | 96,000, 85,000 → 101,000, 100,000 |

**It halves the waste, and recovery is no quicker.** Where the link cannot carry the debt within the window, about a tenth more is lost, since catch-up no longer takes room from live packets.
A resumed publisher still sends its backlog at 1.4 times its feed whatever is dropped, so it overflows a link that is over about 0.7 full, and catch-up waits until that has ended.
