# What is left to do

In order. [The known issues](../docs/known-issues.md) have each open bug and its test.

Any change to which packets go when gives the simulator's tests new draws, and several pass with little margin. So run all of the protocol's, the state crate's and the simulator's tests before each such change lands.

## Mends that wait in the history

Each was merged and taken out again, because no whole run of the tests had covered it. `git cherry-pick` brings one back.

| Commits | What they do | What stands in the way |
|---|---|---|
| 511b50bb, 1b773d07, d20fab21, ec7d143c | 65,000 topics that begin at once lose nothing, in five real runs | The simulator's tests were not finished, and one new test has never run |
| a5be0287 | Less is lost [on a path that jitters](bugs/jitter-passes-for-a-queue.md) | See its entry |
| c9bea551 to 7f4f5f3e | [`peak`'s freezes](quick-lanes.md), and [delay beside bad ports](backlog-speed.md) | `draws` and the swarms have not run on them |
| 22a3e77d | [A busy host's backlog speeds up](backlog-speed.md) | One of the `strained` tests fails, with a loss |
| cfd03cba | The checker demands that what a `LiveMap` skips was really old | It fires in 27 of 8,000 worlds with state. The bus seems to skip on an upper bound of its lag, where it should need proof |

## 1. Wrong answers

- The first table of the known issues: a reused name among members, a hand-over that stays disputed where f6e956b recovered, and a refused member's retired topic.
- `doctor` can blame the MTU wrongly, since the search for it went. While it is suspected, a desk could send a size probe with each hello.
- [Eight limits have arguments](what-a-desk-cannot-know.md). Those of the six-second publisher and the late notices are no proofs.
- With 1,080 real subscribers there were up to 467 findings under "an old screen never passes for a live one". Smaller runs had only false alarms, but the kinds were not kept at full size.
- `notice-too-wide` showed once in `churn-faults`, and `dealt-unicast` loses at healthy desks, as with f6e956b. Both were on starved cores.

## 2. The data plane

[Its entry](data-plane-status.md) has the targets and a list. Besides:

- **First:** [`twins` loses at healthy desks, and a publisher passes its bound on memory](outside-runs.md#the-new-recovery). The old recovery did neither.
- [Real `pub-faults`](new-recovery-on-real-processes.md) failed three runs of six, with healthy desks up to 0.9 s late. A paused publisher's backlog and slow ticks are paced too gently.
- No run at full size has been as long as a window, and the bad days and isolation have not been run at full size.
- `max_rate` seems to be passed by desks that fetch what has not been sent. Unicast catch-up can overflow the publisher's own queue.

## 3. The control plane

[1,080 real subscribers](many-desks.md) still lost about half with an early form of the last change, whose final form has not been run at that size. Idle cost is not shown to be 0.3%.
Not built: answers by multicast, fewer idle heartbeats, and a start that fits a stock neighbour table.
With [100,000 topics](retiring-topics.md), waits reach 0.7 s, a new watcher takes 15 s, and a desk keeps every name. `retire` has no rule in the checker, and flat memory is not shown.

## 4. Availability

- [Two LANs](two-lans.md) at a full desk's load froze in four runs of six.
- [Members](members.md) at 450,000 messages a second are not shown to add under 20 ms, and have no place in the simulator.

## 5. The driver

[Its entry](standby-thread.md) has the stock socket buffer, the stalls on a fresh machine, the thread's cost and the expected failures.
`…_both_are_full` in `two_lans.rs` failed once on a very busy machine, and a publisher that is starved for 400 ms before its first answer can fail tests that allow no `Loss`.

## 6. The outside check

It is [less strict than the audit was](one-outside-judge.md) in ten ways. `make test-networks`, `make soak` and the fuzzers have not run on this tree.

## 7. Not begun

The speed work, the recorder, and [the full run on many machines](many-machines.md). The crates are not grouped, and most of docs/performance.md is of older designs.
