# What is left to do

In order. [The known issues](../docs/known-issues.md) have each open bug and its test.

## 1. Wrong answers and silent losses

| Fault | A way to mend it |
|---|---|
| [An unevenly slow reader of C's array gets `Behind` late](bugs/slow-messages-pass-for-frames.md). **f6e956b did a little better** | Nothing can be put into the array, so such callers must move to `lineside_next` |
| [`get` can go back when a publisher moves and then hangs within a cut](shared-topics.md) | Members' numbers cure it. Publishers that merely share a topic have none |
| [A lone member that trails its source looks current](members.md), and a desk that follows only state gets `MemberBack` early | A member would have to state its source's time |
| `sub` and `record` give 0 after a distant cut that leaves no trace on their host | An empty bus looks the same |
| A new publisher behind a deep queue brings `Behind` of `>` late | Count its grace from when it was first heard, less the queue |
| [A publisher that takes six seconds to answer costs a new desk its first messages](bugs/a-slow-publisher-is-never-followed.md) | It is neither mended nor proved impossible |

[A late notice behind a deep queue](bugs/late-notice-behind-a-deep-queue.md) is not proved to be a limit. [A terminated Python worker](bugs/a-terminated-worker-closes-nothing.md) is a choice: the library takes no signal from its application.

## 2. The new data plane

It is kept in the history. [Its entry](data-plane-status.md) says how to bring it back and what fails, and [another](judging-the-new-recovery.md) why it was held back. Before it can replace the old:

1. Run every test on it once. Five are known to fail, and at least two of those come from how long the cheapest price waits.
2. Mend the late notices at hopeless ports, the collapse on a link with 1.3 times the room, and the loss in `full-ports`.
3. Run `peak` at full size after its last mend, and the real scenes `control`, `pub-faults` and `bad-port`.
4. Name in the README the six tests that it trades, and judge it on new held-out workloads.

These wait for it: a stock socket buffer ([the driver's entry](standby-thread.md)), [a full link that starves catch-up](bugs/a-full-link-starves-catch-up.md), [a routed start with slow ports](bugs/slow-ports-prolong-a-routed-start.md),
and the simulator's default hold, which is 128 MiB where the library's is 2 GiB. The simulator [is no quicker](simulator-speed.md).

## 3. The control plane

[What exists](control-plane.md) is kept with the new data plane: `feed.rs` is split, and 100,000 topics lose nothing. With it, 1,080 real subscribers still lose 69 to 81%, and old screens pass for live ones in that collapse, which is not traced.
Not built: heartbeats that wake nobody, calm desks without unicast, `retire`, stated limits, and one state and clock for an epoch.

## 4. Availability

- [Two LANs](two-lans.md): a full desk's load failed on six real cores, and "at most 5 ms added" is not shown. Watchers get no notices of paths. `a_switch_that_forgot_the_desks_groups_…` failed once in 68 runs.
- [Members](members.md): at 450,000 messages a second, a second fault adds 0.2 to 2.2 s. They have no rules in the checker or `outside/`, no place in the simulator, and no button on the screen.
- Not begun: `max_age`, and who may publish what.
- Nobody else has read the mends that the testers of these two made.

## 5. The driver's missed targets

- Ten desks that stall for 8 s at full load lose nothing on memory that the machine has used before, but lost 403,522 messages on a fresh virtual machine.
- The thread's cost is under the noise of 6%, so the target of 3% is not shown.
- One detector of an absent process stays, and `fetch_ahead`. C's batches again follow the program's measured speed. Three expected failures stop the whole process, and none is proved impossible.

## 6. From the outside check

- Trace `poll-late`, and the losses that `twins` and `past-the-window` each showed once.
- The audit accepts a repeated notice for `>` after any subscription, which is looser than the documents.
- Nobody but their author has read the check's new rules, its `sleepers` scenes, or the probe `state-rules`, which now demands a dispute where publishers differ.

## 7. Not begun

The speed work, and the runs on many machines. `make test-networks`, `make soak`, `make audit` and the fuzzers have not run on this tree's wire format.
`lineside-audit` is not yet folded into `outside/`, many tests' names do not stand alone, and docs/performance.md still has the figures of format 6.
