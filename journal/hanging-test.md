# The test that hung, and the others that could fail by chance

**The problem.** CI waited 90 minutes in `stragglers_of_a_dead_epoch_neither_mix_in_nor_revive_it`, which had always passed for us.
All figures are from one shared machine.

With 64 copies at once on ten cores, 23 of 1,200 runs hung, and a trace at the desk's cable showed the same in all 23. The first ten
messages had come by fetch, before the desk's kernel had reported its join. So the bridge rightly dropped the next ten, the test
blocked every fetch, and it went on waiting for the twentieth message. Its timeout was for each packet, and heartbeats kept coming.
It now catches the stragglers as they leave the publisher: 2,400 of 2,400 passed.

## Limits

| What | Limit | Where |
|---|---|---|
| A search through a channel | 40 s in all | `arrivals`, in `lineside-testnet/src/patience.rs` |
| A child process, and so any wait on it or its pipes | 5 minutes | `mortal`, in the same file |
| A Python or Java test | 2 minutes | `pyproject.toml`, `OnPrivateBus.java` |
| A Rust test program, which by then has named what is still running | 10 minutes | `Makefile` |
| Any step of `make test` | 30 minutes | `make/bounded` |

## What else a hunt found

Whole suites run over and over found little. Three things found more: dozens of copies of *one* test at once, twelve busy loops for
each core, and building networks on starved cores nearby. The last holds the kernel's one lock on network configuration for seconds.

| Test | Failed | Cause | At fault |
|---|---|---|---|
| `keys_rotate…` | 24 of 600; now 0 of 400 | A desk read its key file while a copy had it empty, and so kept quiet about a real fault for a minute | The library |
| `overflow_is_told…` | 2 of 400; now 0 of 1,000 | A starved desk was still pulling, and so had no lane packets to miss. We first guessed at stale counters | The test |
| `groups_outlive…` | 21 of 1,183 took 29 s or more; now 0 of 1,500 fail | The bridge lacked groups that the host held and had reported, until its next query. Its port had opened late, we infer | The test network, which now queries |
| `with_sources_named…` | 2 of 11; now 0 of 60 | It counted joins that were still being made | The test |
| `flags_override…` | 3 of 36 | Copies shared a file | The test |
| `every_promise_is_kept…` | 16 of 71; now 4 of 71 | The lab waited for the kernel to clear up each crash, which misdated it and delayed the restart | The lab |

The third can happen to a real desk, behind a switch that opens ports slowly and does not query. It rejoins the
[control group](deaf-hosts.md) by itself, but lives on fetches until the next query restores its lanes.

## The last four failures

That test follows a timetable: processes start at -1 s, and at 1 s one desk is cut off and one rack's link is slowed. Opening the bus
and slowing a link both wait for the kernel's lock. Cutting a link does not. We made each wait by a known amount on an unstarved machine:
a preloaded library held one process in `setsockopt(IP_ADD_MEMBERSHIP)`, and a script in front of `tc` slept. Each was run three times.

| Under starvation | Held back on purpose | Which gave, every time |
|---|---|---|
| The desk lost 196 of its 342 healthy pairs **with no notice**: 6 violations | The publisher that is later killed opens at 1.3 s; `tc` is 1.8 s late | 196 of 342, 6 violations, and the same three ranges quoted |
| The desk lost 146 of 342, with notices | The other publisher opens at 1.3 s; `tc` as above | 146 of 342, with notices |
| Twice: the slow link cost nothing from a surviving publisher | `tc` is 4.2 s late | The same: what was left of the fault was shorter than the window |

So the silent loss is an epoch that lived and died wholly inside a desk's cut, of which [no bus can tell](../docs/promises.md#2-no-silent-gap).
The lab dated that life from -1 s, and held the bus to messages that it had not yet been given. The edge is where it should be. Of
ten runs in which that publisher opened between 0.80 and 1.05 s, three up to 0.94 s lost nothing, three up to 0.99 s had notices, and only
the four from 1.00 s on were silent. We had been wrong to think that both losses were of the publisher that died.

| Option | |
|---|---|
| Date a life from when it opened, or open the bus before the clock starts | Either would excuse a bus that is slow to open, and neither helps `tc` |
| **Keep every verdict, and have the report name publishers and links that were late** | Chosen. The test still fails on a machine that cannot keep its timetable, but says why |

**The hunt also found a real hole.** A subscriber that hears no publisher [leaves the control group and joins again](deaf-hosts.md), and is
deaf for as long as the kernel holds up that join. With both publishers opening late, though before the cut, and the desk's rejoin held
until after it, the desk never heard of the one that died: a silent gap, in 4 runs of 4. With one publisher on time it had no cause to leave, and
lost nothing in 4 of 4. The starved run heard one publisher and not the other, which this explains only by further coincidences, but its log
cannot rule that out. The hole has since been [mended](deaf-hosts.md).
