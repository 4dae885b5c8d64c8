# A queue passes for a frozen clock, and a subscription gets a needless `Overtaken`

Status: fixed, but for a limit

**How it showed.** The lab's `every_promise_is_kept_under_every_fault` failed about one real run in 15 with `WrongRange`. Its workload did so in the simulator too, in 6 seeds of 200.
The checker's words, "already delivered or noticed", mislead: it says that of any notice that lies before its stream's place. The messages named were from before the subscription, and none had been delivered.

**Cause.** A desk subscribed behind a queue of 1.3 s, where no Welcome is quick enough to be believed. A Located gave it its start, and the stream went on. Then the publisher crashed.
Late heartbeats and no Welcome are [taken for a freeze](frozen-publisher-joined-late.md), so the subscription went back, and named all that the stream had passed over in the window.
The desk had had the evidence to rule a freeze out, and had not used it.

**Fix.** A Located states the publisher's uptime, and its nonce says when it was asked for. So it checks the clock as a Welcome does, however slow it is. A packet that comes on time also clears every subscription from before it.

| Simulated | Before | After |
|---|---|---|
| `every-fault.toml` | 6 seeds of 200 | 0 of 600 |
| The world of swarm seed 81428000001928 | 43 draws of 100 | 1 of 100 |

**Not chosen.** Believing slow Welcomes: behind a full queue all can be lost. Starting every subscription as early as the latest heartbeat allows: a congested desk would fetch more.
Also clearing a subscription that follows a timely packet by under 30 ms: a real freeze would then skip so much in silence.

**Tests.** `a_start_that_the_publisher_named_stands_though_it_then_dies_behind_a_queue`, and the one after it.

**The limit.** A further topic of a stream that is followed already starts by its messages' stamps, with no Locate. If every packet after that call is late, and the publisher dies without answering,
a queue and a freeze give the desk the same datagrams at the same times. In the second case messages were skipped, so the notice stays.
