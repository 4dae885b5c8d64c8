# The new recovery on many machines

## The question

With desks on separate kernels and under a real load, does any healthy desk lose or freeze while other machines are killed, paused and cut off?
One machine cannot say. Its 32 cores carry 13 of the desks at a tenth of the rate, and all of them at no more than a thousandth.

A rehearsal comes first, with a tenth of the desks. It asks two smaller things: whether the new recovery bears paths that jitter and stall as well as f6e956b does, and how large each machine must be for a fifth of the rate.

## The rehearsal

Thirty virtual machines over the fabric: 8 relays of 4 cores, and 10 publishers' and 12 desks' machines of 6. There were 40 publishers and 108 subscribers, at a fifth of the rate. *New* is c129f4c8, and *old* is f6e956b.
Each row is one run, and these are all the runs, in order. Machines differ in speed by up to a factor of 2, and some lost up to 42% of their time to their hosts. Clocks put a latency out by up to 6 ms. Times are in ms.

    lineside-lab run workloads/peak.toml --net fabric --rate-div 5 --desk-div 10 --machines FILE --stripes 8 --index N --out DIR

| Workload | | Lost with no fault | p50 | p99 | Worst desk's p99.9 | Freeze | Fabric's p99, and longest stall |
|---|---|---|---|---|---|---|---|
| `peak-clean`, at a tenth of the rate | New | 0 of 91 million | 7.7 | 39 | 61 | 118 | 12, 89 |
| `peak` | New | 0 of 182 million | 7.1 | 56 | 181 | 383 | 19, 192 |
| | Old | 0 | 8.6 | 80 | 401 | 556 | 14, 157 |
| `bad-day` | New | 0 of 357 million | 7.5 | 60 | 231 | **1,052** | 23, 157 |
| | Old | 0, and 15 that a cut desk could have saved | 8.1 | 79 | 260 | 510 | 17, 189 |
| `half-the-machines-fail` | New | **4,017 of 308 million** | 7.3 | 2,440 | 8,933 | for good | 60 |
| | Old | 0 | 6.4 | 71 | 3,567 | 3,894 | 11 |

No run had a duplicate, a wrong message or a silent gap. In the last two the faults were real: two machines lost power, one was paused and six were partitioned. The dead desks' machine left no records.

**The aim is missed.** It was nothing lost, and a freeze within 100 ms of the path's longest stall.

- **The lag behind the loss began before any fault,** in the first two seconds, and had ended by the fifteenth. The fabric was five times slower in that run than in old's, so the pair does not show that old would have done better.
  The pause and the partition, which came later, froze healthy desks for at most 2.0 s, and with old for 3.9 s.
  [It was traced](bugs/jitter-passes-for-a-queue.md) to one desks' machine that stalled. Its holes were still open when their publishers lost power.
- **Catch-up is far slower than par in both.** The paused machine was current after 17 s (old: 12), and the half that was cut off after 12.5 (old: 12.8), where par is under 1 s.
  That may overstate it, since healthy desks here are seldom within the 50 ms that counts as current.
- **Packets were nearly full in every run, with no link full.** So the fabric's jitter seems to pass for congestion.

## For the full run

At a fifth of the rate, a desks' machine with 9 subscribers and 6 cores is half busy, and takes 0.6 to 1.0 Gbit/s. A relay that serves 12 of them with an eighth of the publishers sends 0.8 to 1.5 Gbit/s, which is its limit.
A publishers' machine sends a copy to each block of relays. So 1,080 subscribers need 120 desks' machines, 20 publishers' machines and 100 relays, in ten stripes, to keep every machine under that limit.

## The losses on 240 machines, sought in the simulator

Healthy desks on 240 machines lost messages at 1% loss. **No simulated world has reproduced that.** Each row is one run of `peak`'s loss, with 2.5 ms on each uplink and a tenth of its packets up to 14 ms later.

| World | Stalls | Lost |
|---|---|---|
| `peak` with 1,080 desks at a fifth of the rate, late timers and Linux's sockets, at a3cc20fb | Every 4 s each desk stops for 190 ms and each publisher for 150. Ninety desks stop once for a second | No notice in the 12 s that it ran. It was stopped before its verdict. The backlog peaked in the fourth or fifth second, and did not grow again |
| Ten desks of 41 publishers, one of which sends 11,000 or 40,000 messages a second. Seven worlds of 24 s | Two desks' requests are delayed by 0.25 or 1 s, or lost, for that long, one to nine times | Nothing. No desk froze for over 0.22 s more than its stall |

The second row tests a lead that came from reading: a desk whose requests are spaced by 2 s can name only 75 holes a second, where 1% loss makes 110. Stalls of up to a second did not bring that about.
Neither world has relays that are short of cores, or desks that share them, as the real machines had.
