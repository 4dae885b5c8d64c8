# Quick lanes: a trail, scouts, and repair on request

Everything here is simulated, in one draw unless it says otherwise. *Old* is f6e956b.

## The problem

The old lanes sent [parity ahead](parity.md), in blocks whose length followed the desks' votes. On a calm day that cost desks two bytes for each of payload. Every new load
began on the longest blocks, so `peak` froze for 240 ms with no fault at all.

## What was chosen

A packet waits 0.6 ms. It carries two bits of the newest number of each of its publisher's other lanes, so a loss shows at the next packet on any lane. For each loss, about
ln N + 3 *scouts* ask at once. One desk's loss is resent by unicast, and a loss that two scouts share is multicast. Parity goes ahead only when NAKs pass a limit.

Each part was added in turn to a trial, on one of `peak`'s publishers with 550 desks at 1% loss (`workloads/hard/one-publisher.toml`):

| | p99.9 of all, ms | Freeze, ms | Bytes a byte |
|---|---|---|---|
| Old | 1.15 | 137 | 2.26 |
| Coded multicast repair alone | 16.4 | 243 | 1.91 |
| With unicast for a lone loss | 2.30 | 13 | 1.63 |
| With a probe after every packet | 1.52 | 12 | 1.79 |
| **With the trail in place of those probes** | **1.38** | **8** | **1.63** |
| That, waiting 0.25 ms | 1.04 | 8 | 1.74 |

The last row costs the publisher 0.49 of a core, not 0.32. At full size, for 2.6 s, the trial took `peak`'s worst desk from 26 ms to 1.87, and its bytes from 1.99 to 1.53.
A publisher's own link carries more than twice what it did.

## What a bad day added

The trial was unsafe wherever repair itself could fill a link. Each of these mends that in one place:

- **Behind a full link everybody backs off,** for up to 50 ms, by NORM's curve, and one wide symbol answers them all. The trial had the publisher gather requests, which did nothing for the way back.
- **Repair is paced at 0.3 of the lane** while such desks ask. After an overflow, saved-up repair had taken 0.5 to 0.8 of the link that had just overflowed.
- **A packet is resent by unicast only a few times.** Behind a policer every desk thought that its path was clear, and drew 27,000 resends a second. `policed-site` lost 285,096 messages in the old design, and loses none.
- **A lane's share is 0.4 while quick, and 0.12 at the cheapest price.** 5% loss among thousands needs more than a fifth. But with a fifth, repair alone kept a link with 1.3 times the room overflowing, and healthy desks lost messages.
- **Lanes mend outages of 150 ms, not 400,** and are asked for 300 ms at most. Desks had gone on asking for two seconds for what they had already fetched.
- **A hopeless desk only fetches,** so its requests are under its speed.

## What we got wrong

We counted only the first gap of each burst as loss, so that one outage would not pass for congestion. That hid two thirds of a policer's loss.

## What it costs

A loss that all share draws 6 to 15 NAKs, where it drew 2 to 4. `lossy-thousands` has half the old p99.9, but freezes for 269 ms, against 104.
