# Journal

Each file records one decision: the problem, the options with their numbers, and what we got wrong. It names files and gives figures as they were
when it was written. [docs/architecture.md](../docs/architecture.md) describes the code as it is, and [translates the code's terms](../docs/architecture.md#terms-and-their-names-in-the-code), which these entries use.
A superseded entry says so in its first line. [Bugs](bugs/README.md) have a file each, and [to-do.md](to-do.md) says what is left.

## The key decisions

| Decision | Why it matters |
|---|---|
| [Two layers](two-layers.md) | Promises are kept on streams, so that multicast is free to be fast and to fail |
| [A subscription begins at a time](join-point.md) | A lost first message is a gap like any other |
| [Epochs without clocks](epochs-without-clocks.md) | A restart is told from a late packet |
| [Freshness](freshness.md) and [overdue notices](overdue-notices.md) | An old screen cannot pass for a live one |
| [Repair on request](quick-lanes.md) | The tail is short, though somebody loses nearly every packet |
| [One catch-up rate for each desk](one-speed.md) | Recovery should not cause more loss |
| [Linger steps](linger-steps.md) | One control law trades latency for CPU and bandwidth |
| [The pace of requests](request-pacing.md) and [a start with few handshakes](openings.md) | A thousand desks do not flood a publisher |
| [The merge by position](merge-by-position.md) | Redundant publishers need no clock or leader |
| [Keyed state](keyed-state.md), [requests](request-and-reply.md) and [histories](history.md) | Each is a layer above the streams, with no broker |
| [Optional sections on the wire](wire-sections.md) | A bus can be upgraded one host at a time |
| [Durable desks](durable-desks.md) and [one queue for readers](one-queue-for-readers.md) | Order comes from a history's own chain of epochs, and its readers cost a bounded amount |
| [Evidence for replays](evidence-for-replays.md), [who may vouch for a feed](who-may-vouch-for-a-feed.md) and [a loss upstream](telling-desks-of-a-loss-upstream.md) | "Whole" and "current" are said only with evidence |
| [The targets for speed](speed-in-0.3.0.md) | Six targets, what was reached, and what stands in the way |
| [The first messages](first-messages.md) | Why the wait for a crowd to join was deleted, and then put back |
| [Lanes that mend through stalls](lanes-through-stalls.md) | Why a crowd behind a starved relay collapsed, and how its losses now stay coded |
| [Recovery under overload](recovery-under-overload.md) | What feeds the collapse, what has been tried, and what to try next |
| [Overloaded desks, and one owner for the catch-up rate](one-owner-for-the-catch-up-rate.md) | A desk leaves only the lanes that it must, and repairs give way to a backlog that is at risk |
| [A thousand desks on many machines](a-thousand-desks.md), [on one](a-thousand-desks-on-one-machine.md), and [their start](the-start-of-a-thousand-desks.md) | What still stands between Lineside and its goal |

## The rest of today's design

**Load and latency**

- [The send path](the-send-path.md) · [a publisher's fixed costs](the-publishers-fixed-costs.md) · [the receive path](the-receive-path.md) · [the desk's in-order path](the-desks-in-order-path.md) · [timing the interfaces](timing-the-interfaces.md) · [the publish call](publish-call.md) · [batching](batching.md) · [flushing](flushing.md) · [segmentation offload](trains-are-tried-with-filler.md)
- [The final measurements](final-measurements.md) · [the collapse under load](collapse-under-load.md) · [where the time goes](where-the-time-goes.md) · [repair with a thousand desks](repair-at-scale.md) · [parity on thin lanes](parity-on-thin-lanes.md) · [low-rate lanes](thin-lanes.md) · [the pacer](pacer.md) · [the erasure code](erasure-codec.md)
- [Many topics](control-plane.md) · [many desks](many-desks.md) · [cheaper calm desks](calm-desks.md) · [fewer heartbeats](fewer-heartbeats.md)

**Catch-up and rate control**

- [Catch-up groups or lanes](shadows-or-lanes.md) · [who gets those groups](who-gets-the-shadows.md) · [many feeds at one rate](many-feeds-one-speed.md) · [rates that were never tried](unproven-speeds.md) · [a floor for catch-up](a-floor-for-catch-up.md)
- [Jitter or a queue](jitter-or-queue.md) · [delay of others' making](delay-of-others-making.md) · [stalls and bad cables](stalls-and-bad-cables.md) · [the reverse path](way-back.md) · [policers](policed-publishers.md) · [desks behind one link](behind-one-link.md)
- [What starves catch-up](what-starves-catch-up.md) · [overload that spreads](overload-that-spreads.md) · [a publisher's backlog](backlog-speed.md) · [giving up a backlog](giving-up-a-backlog.md)
- [A desk that is behind](a-desk-that-is-behind.md) · [a stall should cost its own length](a-stall-costs-its-length.md) · [each cause of loss, and what has been tried](each-cause-of-loss.md)

**Notices and freshness**

- [Exactly what was asked for](exactly-what-was-asked-for.md) · [`unsubscribe`](unsubscribe-stops-at-the-call.md) · [rewinds that fall short](rewinds-that-fall-short.md) · [retiring topics](retiring-topics.md) · [receipts](close-receipts.md)
- [Epochs that were not seen whole](unseen-lives.md) · [what a desk cannot know](what-a-desk-cannot-know.md) · [publishers that receive nothing](a-deaf-publisher-is-always-named.md) · [scopes](scopes.md) · [listed peers](listed-peers.md) · [two wire formats](two-formats.md)
- [The queue of events](the-queue.md) · [judging at hand-over](judging-at-hand-over.md) · [young messages first](young-messages-first.md) · [`max_age`](max-age.md) · [ages that err old](ages-that-err-old.md)

**Redundancy and state**

- [Two LANs](two-lans.md) · [a member's publisher](a-members-publisher.md) · [where a feed's subscriptions begin and end](where-feed-subscriptions-begin-and-end.md)
- [State with members](state-with-members.md) · [shared topics](shared-topics.md) · [state for clients](state-for-clients.md)

**Networks and hosts**

- [Sockets](sockets.md) · [one datagram size](one-datagram-size.md) · [unicast fallback](unicast-copies.md) · [routers](routers.md) · [source-specific multicast](source-specific-multicast.md) · [traffic classes](classes.md)
- [Forgotten groups](forgotten-groups.md) · [rejoining together](deaf-hosts.md) · [the beacon](beacon.md) · [following the network](following-the-network.md) · [the neighbour table](neighbour-table.md)
- [Back-pressure](back-pressure.md) · [the host's own queue](own-queue.md) · [a subscriber's background thread](standby-thread.md) · [limits of a host](host-limits.md)

**Security**

- [Hostile networks](hostile-networks.md) · [who may publish what](who-may-publish.md) · [false congestion reports](false-congestion-reports.md) · [fair shares of unicast](fair-shares-of-unicast.md)

**Tools, bindings and structure**

- [Counters](counters-from-outside.md) · [finding the bad desk](finding-the-bad-desk.md) · [browsers, bridges and the list of desks](browsers-bridges-and-desks.md)
- [The desk's audit log](the-desks-audit-log.md) · [replay onto a bus](restaging.md) · [ages in recordings](ages-in-recordings.md) · [Python and Java](bindings.md) · [the split of `Feed`](remote-epoch.md)

## How it is tested

- [Stricter judges](stricter-judges.md) · [tests that changed after 51845137](changed-tests-after-51845137.md) · [what the fixes of 0.3.0 cost](what-the-fixes-of-0.3.0-cost.md)
- **The lab.** [The checker](checker.md) · [scoring against physics](scoring.md) · [the simulator](simulator.md), [its memory](simulator-memory.md) and [speed](simulator-speed.md) · [blind spots](blind-spots.md) · [the swarm](swarm.md) and [the large one](large-swarm.md) · [the members' oracle](the-oracle-over-the-protocol.md) and [its long search](a-hundred-thousand-worlds.md)
- **Real processes.** [Real runs](real-runs.md) · [the fabric](fabric.md) · [one judge](one-outside-judge.md) and [its runs](outside-runs.md) · [the whole check on the redesigns](outside-check-of-the-redesigns.md) · [the soak and fuzzers](long-checks.md)
- **The tests themselves.** [Exact expected failures](exact-expected-failures.md) · [unsteady tests](unsteady-tests.md) · [the test that hung](hanging-test.md)
- **Readings.** [A newcomer follows the guide](a-newcomer-follows-the-guide.md), and [does each job from it](the-jobs-from-the-guide.md) · the transport [against the kernel](the-transport-against-the-kernel.md), and [again](transport-second-reading.md)
- **Checks of the promises,** newest first: [audit logs, and the last check](promise-check-final.md) · [requests and histories](promise-check-requests-and-histories.md) · [the old reproductions](promise-check-of-old-scripts.md) · [the merge by position](promise-check-merge-by-position.md) · [wire format 10](promise-check-wire-format-10.md) · [9a082615](promise-check-9a082615.md) · [a3cc20fb](promise-check-a3cc20fb.md)
- **Checks of changed tests,** newest first: after [6f2abfd8](changed-tests-after-6f2abfd8.md), [17fcd608](changed-tests-after-17fcd608.md), [0d76491d](changed-tests-after-0d76491d.md), [72cf84a4](changed-tests-after-72cf84a4.md), [9a082615](changed-tests-after-9a082615.md) and [a3cc20fb](changed-tests-after-a3cc20fb.md) · for [members](changed-tests-members-and-queue.md), [clients](changed-tests-clients-and-networks.md), [the simulator](changed-tests-simulator-and-judges.md) and [the rest](changed-tests-state-recovery-and-tools.md) · [the first list](changed-tests.md)

## Earlier designs and measurements

- **The first recovery.** [The baseline](baseline.md) · [parity by deadline](parity.md) · [backoff](backoff.md) · [trunks and branches](topic-map.md) · [catch-up](catch-up.md) and [its collapse](catch-up-collapse.md) · [the repair storm](repair-storm.md) · [the pace](pace.md) · [the rerun](rerun.md) · [the jam](jam.md) · [narrow links](narrow-links.md) · [the mass start](mass-start.md) · [thrift](thrift.md) · [hard-pressed desks](hard-pressed.md) · [herds](herds.md) · [a saturated publisher](saturated-publisher.md) · [stalls found by review](stalls-found-by-review.md)
- **The second, and the move to today's.** [One recovery design](one-recovery.md) · [two prices](two-prices.md) · [where the third stood](data-plane-status.md) · [why it was held back](judging-the-new-recovery.md) and [then taken](the-third-judgement.md) · on [real processes](new-recovery-on-real-processes.md) and [many machines](many-machines.md)
- **Other superseded designs.** [The first merge of members](members.md), [level members](level-members.md) and [proofs of their epochs](proving-lives.md) · [path MTU discovery](path-mtu.md) · [a first way to grow the wire](growing-the-wire.md) · [dropped topics](restarts-and-dropped-topics.md) · [recordings and slow clocks](recordings-and-slow-clocks.md) · [checksums in recordings](recording-checksums.md) · [the audit](audit.md), [its runs](audit-runs.md) and [reviews](audit-reviews.md)
- **Old figures.** [The first](first-measurements.md) and [second](second-measurements.md) measurements · [the first shootout](first-shootout.md) · [against Aeron](against-aeron.md) · [runs at full size](full-size-runs.md) · [what the fixes cost](what-the-fixes-cost.md) · at [b69ed894](figures-at-b69ed894.md) and [67a4a29e](figures-at-67a4a29e.md)
- **Old lists.** [Known issues at 696d5182](known-issues-at-696d5182.md) · [changes before the first release](before-the-first-release.md)
