# Journal

One file for each decision: the problem, the options with their numbers, and what we got wrong.

**The protocol.** [Two layers](two-layers.md) · [the baseline](baseline.md) · [parity](parity.md) ·
[the erasure code](erasure-codec.md) · [backoff](backoff.md) · [the topic map](topic-map.md) · [catch-up](catch-up.md) and
[its collapse](catch-up-collapse.md) · [the pace](pace.md) · [the rerun](rerun.md) · [the jam](jam.md) · [narrow links](narrow-links.md) · [the mass start](mass-start.md) · [herds](herds.md) · [thrift](thrift.md) · [a saturated publisher](saturated-publisher.md) · [the repair storm](repair-storm.md) ·
[fetching when hard pressed](hard-pressed.md) · [epochs](epochs-without-clocks.md) · [the join point](join-point.md) · [restarts and dropped topics](restarts-and-dropped-topics.md) ·
[hostile networks](hostile-networks.md) · [freshness](freshness.md)

**The library.** [Sockets](sockets.md) · [the publish call](publish-call.md) · [batching](batching.md) · [flushing](flushing.md) · [deaf hosts](deaf-hosts.md) ·
[source-specific multicast](source-specific-multicast.md) · [counters](counters-from-outside.md) ·
[finding the bad desk](finding-the-bad-desk.md) · [bindings](bindings.md)

**The evidence.** [The checker](checker.md) · [the simulator](simulator.md) · [the swarm](swarm.md) and [the large one](large-swarm.md) ·
[real runs](real-runs.md) · [the fabric](fabric.md) · [stalls found by review](stalls-found-by-review.md) ·
[the audit](audit.md), [its runs](audit-runs.md) and [its reviews](audit-reviews.md) · [the test that hung](hanging-test.md) ·
[scoring against physics](scoring.md)
