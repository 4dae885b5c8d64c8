# Scoring against physics

**The problem.** The lab printed PASSED while healthy desks lost millions of messages, since a loss notice keeps every
promise. And a catch-up of 7 s could not be called good or bad: nothing said what the links and cores allowed.
[The lab's guide](../docs/lab.md#scoring-against-physics) has the definitions. This is why they are read as they are.

## The arithmetic

A separate model, which knows only steady rates and takes each fault alone, gave the check values. All are at full size, and
`cargo test -p lineside-check --test physics` holds the code to them.

| Bound and par, s | The model | The lab |
|---|---|---|
| `half-away` | 0.55, 1.53 | 0.55, 1.53 |
| `core-outage` | 1.17, 3.14 | 1.17, 3.14 |
| `rack-away` | 3.38, 8.41 | 3.38, 8.41 |
| `deep-queue` | 1.93, 4.78 | 1.93, 4.78 |
| `rough/gigabit` | 1.52, 5.10 | 1.52, 5.10 |
| `rough/all-pause` | 0.10, 0.54 | 0.10, 0.54 |
| `rough/core-blink` | 0.04, 0.39 | 0.04, 0.39 |
| `rough/hiccups`, the desks | 0.08, 0.49 | 0.08, 0.49 |

`rough/cheap-network` is 0.60 full here and 0.61 there, because the model charges the desks' loss to their uplink too.

Each resource is swept once through its own changes, keeping a count of the desks that want and that hear each stream. A
grid in time would have been simpler, but inexact for short faults and dear for long runs. On one core of a busy machine
the sweep took 0.10 to 0.35 s for the files of about 1,000 subscribers, and 1 s for `churn`. A world of 1,500 with churn,
reshuffles, ticks, repeated pauses and crash loops took 5 s, or 0.9 s on six.

Where the definitions left a choice:

- **A socketful is taken off links only.** The core must still read it.
- **A slow application lowers capacity.** Counted as cost, its backlog would be priced at the slow rate after it had recovered.
- **A cut of the way back** loses nothing by itself, so its bound is 0. But a bus that repairs by NAK may stall for all of it,
  so its par is that of a cut.
- **Ticks.** At its instantaneous rate a lump with a duty near 0 makes any workload infeasible, and so excuses any loss. At its
  mean it demands 100 ms of a queue that takes longer to drain. A lump is spread over at least 50 ms, the limit of being current.
- **The feeds are taken to run on.** The length of a run is chosen from par, so par must not depend on it.
- **A narrowed link's backlog is bare load less capacity.** At 0.9 full that is nothing, and par is 0.3 s however long it
  lasted, although a real bus with its headers fell behind. This is the hardest par that the lab sets.

## Stability

**Faults that overlap.** Timed alone, a pause that ran into the next one took 0.39 s against a par of 0.32, through no fault of the
bus. Faults on one path now join into a spell, judged from its end.

**Wrong guess: that 10% is always more than chance.** We ran the small swarm's worlds with their faults replaced by one that
does nothing, so that any failure of `back_to_normal` is false (simulated, a few desks each).

| Comparing | False failures |
|---|---|
| The two windows, each as a whole | 24 of 3,000 |
| The best half second afterwards with the worst before | 2 of 18,000 |

The second was used for a while under 100,000 packets. It let any passing excess through, so [a second reader](audit-reviews.md)
had it taken out, and the windows are compared whole, as the rule says. Larger worlds are not free of chance either. Of four
workloads given the same empty fault (simulated, 54 subscribers, half rate), `burst-loss` failed with a p99.9 of 4.45 ms
against 3.51, and `bursty`, `moving-hot-topics` and `rough/shared-outages` passed. The rule stands, and a failure prints the
range of the half seconds on both sides: ranges that overlap point to chance.

**What is still weak.** Most small worlds have a fault in their first second, so `back_to_normal` was judged in under one in
ten of 1,000. The bounds use mean rates, and where faults overlap they include waiting for the other end, which `catch_up_s`
leaves out. So in such small worlds a bus often seems to beat the bound.
