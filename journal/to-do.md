# What is left to do

In order. [The known issues](../docs/known-issues.md) have each open bug and its test.

## 1. Wrong answers and silent losses

| Fault | A way to mend it |
|---|---|
| [A slow reader of C's array or Python's list gets no `Behind` within a burst](bugs/slow-messages-pass-for-frames.md). **f6e956b did better,** by guessing a batch's size | Python could return a list whose iterator judges each event. C's array cannot, so its callers must move to `lineside_next` |
| [`pub` gives 0 after an outage at its start, or a stuck queue](bugs/pub-ends-well-on-a-narrow-link.md) | Count what the kernel refused as unsent, at least for the close's verdict |
| [A desk without multicast misses a format 6 publisher that nobody hears](bugs/peers-miss-another-format.md) | Give every knock the version byte 6, which both formats answer |
| [`get` can go back when a feed moves and then hangs within a cut](shared-topics.md) | Members' promises to stay alive, with redundant feeds |
| `sub` and `record` give 0 after a `Blackout` that hid messages | An empty bus looks the same, so this needs a decision on exit codes |
| `doctor` gives 0 when a firewall drops the groups | Have it listen for beacons, which pass |
| [An idle process follows a default route to a second card](bugs/a-new-default-route-takes-an-idle-process.md) | |
| [A publisher that takes six seconds to answer costs a new desk its first messages](bugs/a-slow-publisher-is-never-followed.md) | It is neither mended nor proved impossible |

[A late notice behind a deep queue](bugs/late-notice-behind-a-deep-queue.md) was thought to be a limit, and is not proved to be. [A terminated Python worker](bugs/a-terminated-worker-closes-nothing.md) is a choice: the library takes no signal from its application.

**`make test` fails now and then.** At 21bcaf81, the lab's `every_promise_is_kept_under_every_fault` failed with `WrongRange`: a notice of 62..174 at a desk behind a long queue, after its publisher's crash.
Its workload then failed so in 1 real run of 20, and in 1 of 12 on f6e956b, each time with a notice that ends at 174. The guess is [the needless `Overtaken`](swarm.md#wire-format-7-against-f6e956b) of seed 81428000001928,
where a late heartbeat is taken for a frozen clock. It is not traced or mended, and the test is unchanged.

## 2. The new data plane

It is kept in the history, and [its entry](data-plane-status.md) says how to bring it back, what fails and what to do first. The held-out workloads put the way back first, and then 5% loss.
These wait for it:

- `routed_publishers_that_start_together_cost_a_slow_port_nothing` passed at f6e956b and is [now an expected failure](bugs/slow-ports-prolong-a-routed-start.md), though a mend of the throttle was not tried. It passes on the new data plane.
- A stock socket buffer: a desk on a full core collapses after one overflow, and a tick waits half a second ([the driver's entry](standby-thread.md)).
- [A full link starves catch-up](bugs/a-full-link-starves-catch-up.md), and there a desk's repairs can slow `publish`.
- The simulator's default hold is 128 MiB, and the library's 2 GiB.
- The simulator [is no quicker](simulator-speed.md), so a run at full size still takes ten minutes of 32 cores.

## 3. The driver's missed targets

- Ten desks that stall for 8 s at full load lose nothing on memory that the machine has used before, but lost 403,522 messages on a fresh virtual machine.
- The thread's cost is under the noise of 6%, so the target of 3% is not shown.
- One detector of an absent process stays, and `fetch_ahead`. Three expected failures stop the whole process, and none is proved impossible.
- `wait_out_blink` sleeps with the link's lock held. Subscribers that open in turn can hold more than their process's quarter.

## 4. From the outside check

- Trace the fetches in `naks-shared` and `naks-outages`, and the losses in `twins` and `past-the-window`. The first two [did not show on f6e956b](outside-runs.md), in three or four runs.
- The audit accepts a repeated notice for `>` after any subscription, which is looser than the documents.
- Nobody but their author has read the check's new rules, its `sleepers` scenes, or the probe `state-rules`, which now demands a dispute where publishers differ.

## 5. Not begun

The control plane, two LANs and redundant feeds, the speed work, and the runs on many machines. `make test-networks`, `make soak`, `make audit` and the fuzzers have not run on wire format 7.
`outside/` is not yet formatted or linted, and docs/performance.md still has the figures of format 6.
