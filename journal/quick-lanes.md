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
- **Repair is paced at 0.45 of the lane** while such desks ask, and at 0.3 at the cheapest price. With 0.3 throughout, the neighbour of a desk that caught up froze for 306 ms. After an overflow, saved-up repair had taken 0.5 to 0.8 of the link that had just overflowed.
- **A packet is resent by unicast only a few times.** Behind a policer every desk thought that its path was clear, and drew 27,000 resends a second. `policed-site` lost 285,096 messages in the old design, and loses none.
- **A lane's share is 0.4 while quick, and 0.12 at the cheapest price.** 5% loss among thousands needs more than a fifth. But with a fifth, repair alone kept a link with 1.3 times the room overflowing, and healthy desks lost messages.
- **Lanes mend outages of 150 ms, not 400,** and are asked for 300 ms at most. Desks had gone on asking for two seconds for what they had already fetched.
- **A hopeless desk only fetches,** so its requests are under its speed.

## What we got wrong

We counted only the first gap of each burst as loss, so that one outage would not pass for congestion. That hid two thirds of a policer's loss.

## Who is wary after an outage

Scouts alone draw about eight NAKs for a shared loss, so after an outage requests are spread as in NORM. Each cell is the mean NAKs for a shared loss, in one of the `strained` tests.

| | Short outages | Outages under ticks, two draws | Desks that wait for a core |
|---|---|---|---|
| Each desk is wary for 2 s after a run of its own | 11.2 | 9.7, 6.4 | 34 |
| Each desk, after two multicast repairs running | 9.7 | 6.2, 6.4 | 23 |
| That, and wary from the start | 5.7 | 5.3, 5.9 | 23 |
| The publisher says so in each packet, and a stall is no queue | 10.6 | 6.9, 6.2 | 10 or less |
| **That, from the start, with scouts that ask again while the rest wait** | **5 or less** | **5 or less** | **10 or less** |

We guessed that a wider spread would do. While desks decided for themselves it made short outages worse, since one that was not wary asked ahead of the scouts that were.
The first outage of a spell still draws 10 to 15. A publisher begins wary for a second: with 0.4 s, two of these draws had their first outage just after it, and gave 6.6 and 7.0.
Repeats that were not spread failed two of the tests.
The margin is nil: spreads of 0.8, 1.0 and 1.6 ms for each power of e gave 5.1 to 6.0 in some draw, and 1.2 was chosen on these same draws.

## Chance kept busy publishers wary

From 3aa5074e to 1acd12ff, 3 s of `peak` at full size got worse. The p99 of all desks went from 1.0 to 11.2 ms, the worst desk's p99.9 from 7.7 to 32, and the freezes at the start and later from 70 and 20 to 198 and 153.
Wariness came in between, and costs about that much delay. On `one-publisher`:

| | p99 of all, ms | Worst desk's p99.9 | Longest freeze |
|---|---|---|---|
| ad5dbd4d, with the ration and no wariness (2 s) | 0.86 | 7.1 | 11 |
| 27d46ed7, with percentiles taken after the wary first second (2 s, three seeds) | 0.74 to 0.75 | 4.7 to 6.5 | 27 to 32 |
| 07be8c34, forced to stay wary (0.8 s) | 12.5 | 38 | 42 |

Four scouts with one loss renewed it for 4 s, and a publisher begins wary. But chance brings those by the packet, not by the second. With all 40 publishers and `--desk-div 25` it brought 19 in 2.6 s,
six of them at one publisher, and two publishers never stopped being wary. So wariness that no outage has proved now ends after 16,000 packets too. On that copy, for 3 s:

| | p99 of all, ms | p99.9 of all | Worst desk's p99.9 | Freezes, start and later |
|---|---|---|---|---|
| 07be8c34 | 0.99 | 4.69 | 5.82 | 64, 60 |
| **With the limit in packets** | **0.74** | **1.31** | **1.37** | **64, 54** |

No other limit or seed was tried. A busy publisher whose outages show only four or five scouts now drops its guard sooner, and may draw more NAKs. That was not measured.

**Full size has not been run again, and this may be only part of the cause.** No small copy showed its long freezes, its 5.2 million repairs in place of 6.3, or its 1.58 bytes a byte in place of 1.54. These did not explain them:

- **The ration, or the price.** All publishers and all desks at `--rate-div 40` sent no parity and latched nothing in 0.9 s (27d46ed7).
- **The limit on NAKs.** One publisher with 880 desks is just at it, and has a p99 of 0.76 ms once it is not wary (0.84 at 3aa5074e). At 1.5% loss and forced to stay wary it has 14 ms and freezes for 61, but sends more repairs than 3aa5074e.

## Thousands of desks at 5% loss

A few of 2,000 desks always turn cautious by chance. Any one of them held its lane's repairs to 0.3 of the lane, so parity hardly started, and they waited longest themselves.

| Added in turn | `lossy-thousands`: longest freeze, ms (old: 104) |
|---|---|
| Before | 476 |
| Heavy loss must be beyond chance, among other changes | 427 |
| While NAKs are over their limit and clear desks ask too, the cautious do not slow repair | 191 at the start, and then 74 |

On one lane (`lossy-lane`) the worst desk is one whose requests were rationed because it lost a few hellos by chance. A lost hello now counts for nothing while most NAKs are answered at the first try.
That is no sure cure: two nearly equal builds gave 108 and 626 ms.

## What it costs

At 5% loss a publisher is always wary, so a loss takes about 15 ms to mend and not 1.

One test that passed with the old design is an expected failure:

- **30% loss at 200 desks, with a window of 0.7 s,** loses 1% of the messages, with notices. A crowd gives way first, in case it is behind a policer. With the default window, 21.5 s of that loss costs nothing.
