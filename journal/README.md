# Journal

One file for each decision: the problem, the options with their numbers, and what we got wrong. Each names files and gives figures as they were
when it was written. [docs/architecture.md](../docs/architecture.md) describes the code as it is.

[Bugs](bugs/README.md) have a file each, mended or not.

## Since 72cf84a4

- **Load and latency.** [The receive path](the-receive-path.md) · [Where the time goes at full size](where-the-time-goes.md) · [a thousand desks on many machines](a-thousand-desks.md) · [repair with a thousand desks](repair-at-scale.md) · [and on one](a-thousand-desks-on-one-machine.md) · [thin lanes](thin-lanes.md) · [the collapse under load](collapse-under-load.md) · [linger steps](linger-steps.md) · [cheaper calm desks](calm-desks.md) · [the pace of requests](request-pacing.md) · [fewer and shorter heartbeats](fewer-heartbeats.md) · [a start with few handshakes](openings.md) · figures at [b69ed894](figures-at-b69ed894.md) and [67a4a29e](figures-at-67a4a29e.md) · [trying segmentation offload](trains-are-tried-with-filler.md) · [the send path](the-send-path.md)
- **Answers that need evidence.** [`unsubscribe` stops at the call](unsubscribe-stops-at-the-call.md) · [overdue notices](overdue-notices.md) · [rewinds that fall short](rewinds-that-fall-short.md) · [receipts at a close](close-receipts.md) ·
  [listed peers](listed-peers.md) · [scopes](scopes.md) · [deaf publishers](a-deaf-publisher-is-always-named.md) · [ages that err old](ages-that-err-old.md) · [ages in recordings](ages-in-recordings.md)
- **Security.** [False congestion reports](false-congestion-reports.md) · [fair shares of unicast](fair-shares-of-unicast.md)
- **Structure.** [Optional sections on the wire](wire-sections.md) · [the merge by position](merge-by-position.md) · [state with members](state-with-members.md) · [where a feed's subscriptions begin and end](where-feed-subscriptions-begin-and-end.md) · [the oracle over the protocol](the-oracle-over-the-protocol.md) · [the split of `Feed`](remote-epoch.md)
- **Beside the streams.** [Browsers, bridges and the list of desks](browsers-bridges-and-desks.md) · [Request and reply](request-and-reply.md) · [histories and bookmarks](history.md) · [the desk's audit log](the-desks-audit-log.md)
- **Checks.** [The old reproductions](promise-check-of-old-scripts.md) · [Exact expected failures](exact-expected-failures.md) · the tests that changed [after 72cf84a4](changed-tests-after-72cf84a4.md), [after 0d76491d](changed-tests-after-0d76491d.md) and [after 17fcd608](changed-tests-after-17fcd608.md) · [a check of the promises](promise-check-wire-format-10.md), and [another after the merge by position](promise-check-merge-by-position.md) · [a check of requests, histories and the new hot paths](promise-check-requests-and-histories.md)

## Ten to read first

1. [Two layers](two-layers.md): promises are kept on streams, so that lanes are free to be fast and to fail.
2. [Parity by deadline](parity.md): why the tail is a millisecond when somebody loses nearly every packet.
3. [One recovery design](one-recovery.md): five invariants, leases and shadows, in place of a mechanism for each failure.
4. [Trunks and branches](topic-map.md): 2,000 topics on 1,024 groups, with nobody in charge. Trunks have since gone.
5. [Backoff](backoff.md): desks wait before a NAK only when their losses are shared.
6. [Epochs without clocks](epochs-without-clocks.md): how a restart is told from a straggler.
7. [The join point](join-point.md): a subscription begins at a time, so a lost first message is a gap like any other.
8. [Freshness](freshness.md): why an old screen cannot pass for a live one.
9. [Scoring against physics](scoring.md): what counts as a good recovery, given the links and cores.
10. [The audit](audit.md): the promises checked from outside, and what that found.

## The rest

**Today's recovery.** [Where it stands](data-plane-status.md) · [why it was held back twice](judging-the-new-recovery.md) and [then taken](the-third-judgement.md) · [speeds that were never tried](unproven-speeds.md) · [the way back](way-back.md) · [publishers behind a policer](policed-publishers.md) ·
[who gets the shadows](who-gets-the-shadows.md) · [many feeds, one speed](many-feeds-one-speed.md) · [many topics](control-plane.md) and [their end](retiring-topics.md) · [many desks](many-desks.md) · [on real processes](new-recovery-on-real-processes.md) ·
[quick lanes](quick-lanes.md) · [two prices](two-prices.md) · [the pacer and the start](pacer.md) · [one speed](one-speed.md) ·
[shadows or lanes](shadows-or-lanes.md) · [one datagram size](one-datagram-size.md) · [a wire format that can grow](growing-the-wire.md)

**Trusting the screen.** [Members that are level](level-members.md) · [the queue](the-queue.md) · [judging at hand-over](judging-at-hand-over.md) · [the publisher's own queue](own-queue.md) · [jitter or a queue](jitter-or-queue.md) · [replay onto a bus](restaging.md) · [the known issues before these](known-issues-at-696d5182.md) ·
the tests that they changed, for [members](changed-tests-members-and-queue.md), [clients](changed-tests-clients-and-networks.md), [the simulator](changed-tests-simulator-and-judges.md) and [the rest](changed-tests-state-recovery-and-tools.md)

**The protocol.** [Desks behind one link](behind-one-link.md) · [the baseline](baseline.md) · [the erasure code](erasure-codec.md) · [herds](herds.md) · [unicast copies](unicast-copies.md) · [a small MTU](path-mtu.md) · [a saturated publisher](saturated-publisher.md) ·
[restarts and dropped topics](restarts-and-dropped-topics.md) · [lives that were not seen whole](unseen-lives.md) · [the beacon](beacon.md) · [exactly what was asked for](exactly-what-was-asked-for.md) · [hostile networks](hostile-networks.md)

**The library.** [Keyed state](keyed-state.md) · [sockets](sockets.md) · [following the network](following-the-network.md) · [the neighbour table](neighbour-table.md) · [the publish call](publish-call.md) · [back-pressure](back-pressure.md) · [the host's own queue](own-queue.md) · [batching](batching.md) · [flushing](flushing.md) · [deaf hosts](deaf-hosts.md) ·
[source-specific multicast](source-specific-multicast.md) · [forgotten groups](forgotten-groups.md) · [routers](routers.md) · [classes](classes.md) · [counters](counters-from-outside.md) ·
[finding the bad desk](finding-the-bad-desk.md) · [bindings](bindings.md) · [state for clients](state-for-clients.md) · [shared topics](shared-topics.md) · [two formats](two-formats.md)

**The evidence.** [The checker](checker.md) · [the simulator](simulator.md) and [its memory](simulator-memory.md) and [speed](simulator-speed.md) · [what the lab could not see](blind-spots.md) · [the swarm](swarm.md) and [the large one](large-swarm.md) ·
[real runs](real-runs.md) · [the fabric](fabric.md) · [stalls found by review](stalls-found-by-review.md) ·
[the runs from outside](outside-runs.md) · [the audit's runs](audit-runs.md) and [its reviews](audit-reviews.md) · [the test that hung](hanging-test.md) ·
[one judge of real processes](one-outside-judge.md) · [tests that changed](changed-tests.md) · [what a desk cannot know](what-a-desk-cannot-know.md) · [many machines](many-machines.md) ·
[measurements up to `round-1`](first-measurements.md)

**Later fixes.** [The soak, the fuzzers and the routers](long-checks.md) · [a second check of every promise](promise-check-9a082615.md) and [of changed tests](changed-tests-after-9a082615.md) ·
[proving a member's lives](proving-lives.md) · [a floor for catch-up](a-floor-for-catch-up.md) · [young messages first](young-messages-first.md) · [recordings and slow clocks](recordings-and-slow-clocks.md) ·
[the transport against the kernel](the-transport-against-the-kernel.md) · [unsteady tests](unsteady-tests.md) · [a check of every promise](promise-check-a3cc20fb.md) · [the tests that changed](changed-tests-after-a3cc20fb.md)

**Catch-up and rate control.** [Stalls and bad cables](stalls-and-bad-cables.md) · [what starves catch-up](what-starves-catch-up.md) · [giving up a backlog](giving-up-a-backlog.md)

**The driver.** [A standby thread for each subscriber](standby-thread.md) · [what a host may do to a process](host-limits.md)

**Availability.** [Two LANs](two-lans.md) · [feeds with members](merge-by-position.md), [their publishers](a-members-publisher.md), and [their first merge](members.md) · [`max_age`](max-age.md) · [who may publish what](who-may-publish.md)

**The record.** [What the fixes cost](what-the-fixes-cost.md) · [what is left to do](to-do.md) · [runs at full size](full-size-runs.md) · [changes before the first release](before-the-first-release.md)

**The recovery that was replaced.** [Catch-up](catch-up.md) and [its collapse](catch-up-collapse.md) · [the repair storm](repair-storm.md) · [the pace](pace.md) ·
[the rerun](rerun.md) · [the jam](jam.md) · [narrow links](narrow-links.md) · [the mass start](mass-start.md) · [thrift](thrift.md) ·
[fetching when hard pressed](hard-pressed.md)
