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

**The last is not cured.** It follows a timetable, which cannot be kept while that lock is held for seconds. In two of the four, a fault
that should outlast the window cost nothing. In the others a desk lost the first second of a publisher that died while the desk was cut
off, once with no notice; we infer that they started too late to meet. With only busy loops for company it never failed.

The third can happen to a real desk, behind a switch that opens ports slowly and does not query. It rejoins the
[control group](deaf-hosts.md) by itself, but lives on fetches until the next query restores its lanes.
