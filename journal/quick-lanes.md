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

## Who was wary after an outage

This has since [been deleted](#why-wariness-went). Scouts alone draw about eight NAKs for a shared loss, so after an outage requests are spread as in NORM. Each cell is the mean NAKs for a shared loss, in one of the `strained` tests.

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

**At full size it gained nothing: 27589224 still gave 32.2 ms,** with a p99 of 10.1 and freezes of 198 and 70 ms. No small copy showed its long freezes, its 5.2 million repairs in place of 6.3, or its 1.58 bytes a byte in place of 1.54. These did not explain them:

- **The ration, or the price.** All publishers and all desks at `--rate-div 40` sent no parity and latched nothing in 0.9 s (27d46ed7).
- **The limit on NAKs.** One publisher with 880 desks is just at it, and has a p99 of 0.76 ms once it is not wary (0.84 at 3aa5074e). At 1.5% loss and forced to stay wary it has 14 ms and freezes for 61, but sends more repairs than 3aa5074e.

## Why wariness went

It bought five NAKs for a shared loss in place of ten, and the aim is about ten. It cost every lone loss several milliseconds, at every desk, for seconds after anybody's outage.
So it was deleted in bedc0e49, with its flag on the wire.

| | With it | Without |
|---|---|---|
| `peak` at full size: p99 of all, ms | 10.1 (3 s, at 27589224) | 0.78 to 0.79 (1.1 s, three seeds) |
| NAKs for a shared loss: short outages | 5 or less | 10 to 11.3 |
| ... outages under ticks | 5 or less | 9.2 to 9.7 |
| ... desks that wait for a core | 10 or less | 7.6 to 8.4 |

The three tests of five NAKs are unchanged, as expected failures. A new one holds the same worlds to 13.

Our mistake was to trust a copy with few desks. What chance does among a thousand shows only among a thousand.

## What is left of `peak`'s tail

Counters in a full-size run showed that desks turn cautious in the load's first quarter of a second, and hardly ever later. A cautious desk waits 25 ms to repeat a NAK, and stays so for up to a second.
The pacer holds a new load for about 20 ms and then sends it at 1.5 times its rate, so cores are busiest just then. Two things follow:

- **About 2,100 feeds take the wait in their own sockets for a full link.** That is the simulator's doing. The library gives the protocol each datagram's time of arrival, and the simulator does not.
- **Up to 200 find a publisher too busy to answer** three NAKs, and take that for a full path too.

| Added in turn; 1.1 s, timed from 0.55 s, three fresh seeds each | p99.9 of all, ms | At the worst desk | Freeze at the start | Later | Bytes a byte |
|---|---|---|---|---|---|
| Without wariness | 1.71 to 1.83 | 44 to 53 | 204 to 214 | 56 to 58 | 1.78 to 1.80 |
| Times of arrival in the simulator | 1.44 to 1.49 | 26 to 43 | 84 to 220 | 29 to 59 | 1.62 |
| A first caution of 0.2 s at most, repeats that begin at 4 ms, and a third of the spread after an outage | 1.39 to 1.40 | 2.3 to 28 | 68 to 115 | 13 to 67 | 1.61 to 1.62 |

Neither of the last two rows has been kept yet. Each changes every simulated test's draw, and the suites have not been run with them.

We guessed that the limit on NAKs was too low, since the busiest publisher hears 79,000 a second and the limit is 80,000. With 133,000, a larger fast path and times of arrival,
about a thousand feeds turned cautious at the start, and the p99 of all was 118 to 202 ms. The limit protects the publisher, and stays.

## `peak` past its first second

Each run is at full size for 3 s: `lineside-lab sim workloads/peak.toml --duration 3 --seed N`. Percentiles are timed from 1.5 s, and times are in ms. No run lost a message or broke a promise.
The targets are 1.5 ms at the worst desk, and freezes of 120 ms at the start and 50 later. **The product misses all three.** Three commits that are not in it meet the two for freezes, and miss the first by 2%.

| | Seed | p99.9 of all | At the worst desk | Freeze at the start | Later | Bytes a byte |
|---|---|---|---|---|---|---|
| 3d05085d | 9101 | 1.397 | 1.583 | 240 | 56 | 1.61 |
| With times of arrival in the simulator | 9101 | 1.394 | 1.902 | 207 | 32 | 1.55 |
| That, with brief cautions and a third of the spread after an outage | 9101 | 1.391 | 1.490 | 44 | 13 | 1.55 |
| | 9102 | 1.390 | 1.491 | 50 | 8 | 1.55 |
| That, with repeats that wait for parity, and a share of 0.6 for parity ahead | 9101 | 1.391 | 1.497 | 82 | 13 | 1.55 |
| **4539d09d, the product** | 9103 | 1.396 | **2.123** | **203** | **136** | 1.60 |
| | 9104 | 1.396 | **1.626** | **189** | **146** | 1.61 |
| With times of arrival (9db83fd2) and brief cautions (a1b740eb) | 9103 | 1.393 | 1.660 | 66 | 13 | 1.54 |
| That, with up to four losses on a busy feed taken for chance (2f667dc5) | 9103 | 1.388 | 1.519 | 42 | 11 | 1.54 |
| | 9104 | 1.391 | 1.527 | 60 | 12 | 1.55 |

With the start included, the p99.9 of all is 23 to 24 ms in every row, since the pacer holds a new load. The whole 20 s was not run.

**The freezes come from caution at the start.** Counters in the first five runs showed no feed turning cautious after 0.2 s, and no cautious NAK after 1.5 s. No NAK was sent at the cheapest price.
On seed 9101, feeds turned cautious 2,030 times, and 2,014 of those were for a seeming overflow. Times of arrival left none of that kind, but those for unanswered NAKs rose from 16 to 123.
Brief cautions also excuse a publisher that says that it has too many NAKs, and 18 were left.

**The worst desk's tail has another cause, and we had blamed caution.** Three losses seen together count as an outage. The desk then waits up to 8 ms for others to ask, who have lost nothing.
Among a thousand desks on busy feeds, chance does that often. So the worst desk differs in each run, and its excess comes from one or two publishers. Lone losses and the wait for a packet to fill already take 1.39 ms.

| Option | Worst desk's p99.9 | NAKs for a shared loss, in the first draw over the test's 13 |
|---|---|---|
| Leave it | 1.66 | Passes |
| A third of the spread | 1.49 | 13.1 |
| No spread | Not run | 58 |
| Three losses are always chance | Not run | 20 |
| Four are, if the last packet came within 0.5 ms | Not run | 48 |
| **Four are, after 5 ms with no pause of 0.5 ms** | **1.52 to 1.53** | **Passes** |

No other values were tried for those two times. What is left was not traced. It may be the same wait, on feeds that do pause.

**Why 2f667dc5 is not in the product.** It changes every simulated test's draw, and only `strained` has been run with it. Of those 54 tests, two fail, and neither was traced:
`streams_that_change_lanes_draw_no_rush_of_naks` has 439 NAKs in a second against a limit of 400, and `a_publisher_that_runs_in_fits_does_not_overflow_a_minoritys_link` loses 138 messages, with notices. The three commits have no tests of their own yet.

## Thin lanes at the cheapest price

A thin lane with many listeners needs about one repair for each packet, and its share pays for one in eight. Desks that had once turned cautious stayed so for as long as the price held,
so they starved on a link that was a quarter full. Each cell is the longest freeze behind the link in ms, over three seeds, in a one-publisher copy of `desks_behind_a_nearly_full_link_get_over_a_stall`.

| Each alone, with a round of 40 ms | After the stall | `parting`, whose link is tight: worst p99.9 |
|---|---|---|
| Always stay cautious | 244 to 310 | 109 to 145 |
| Fetch after 40 ms, not 100 | 209 to 225 | 103 to 111 |
| No probes from the share | 240 to 270 | 109 to 145 |
| A share of 0.25 | 162 to 229 | 116 to 134 |
| Never stay cautious | 61 to 85 | 203 to 704 |
| Stay only after trouble at that price | 82 to 102 | 121 to 234 |
| **Stay after trouble, or a wait of 2 ms** (with repeats that double) | **63 to 115** | **121 to 127** |

A cautious desk repeats a NAK after 25, 50 and 100 ms, where it was 25, 25, 50 and 75. The busiest second of `parting` had 407 to 430 NAKs, and has 370.

**At 5% loss the share itself was too small.** Repairs queued until they were too old to decode, and then everybody fetched. In `lossy-surge`, where old freezes for 145 ms:

| Seed 1 | Longest freeze, ms |
|---|---|
| A share of 0.12 | 1,305 |
| Repair paced at 0.7 of the lane, not 0.3 | 1,248 |
| Quicker repeats, or a shorter first caution | 1,137 to 1,295 |
| A share of 0.6 while no NAK tells of a queue | 1,812, since it came too late |
| A fixed share of 0.3 | 290 |
| **Six times what the typical desk lost while lanes were quick** | **367** (209 to 849 over five seeds) |

That did nothing for a load that latches before any loss has been reported. So a crowd's loss is believed at either price while it is under 3%, and the factor is now eight.
Below 1.5% nothing changes, since tight links need the room. For sixty desks at 2.5% loss (`merged_thin_lanes_part_as_far_as_a_port_that_slows_needs`), the p99 fell in each of six seeds,
from a mean of 424 ms to 292, and to 255 with a factor of ten. Old has 86 on the first seed. Wider symbols, no parity ahead, and fetching sooner or later gained nothing there.
That test, and the one of two hundred desks on full ports, fail if any message is 250 ms late just as the feeds stop. Before this change, about one seed in twenty did, and that may well still be so.

## A lone narrow port

One host cannot latch the price. On quiet lanes a probe follows every packet, and probes took a third of a port that the messages filled to 0.55. It lost 3,280 messages in 22 s, and none with old.
A quiet lane now sends one probe, 40 ms late, for 10 s after a listener has reported a full link. That desk loses nothing, and freezes for 30 ms. Other listeners of that lane may find a last packet's loss 40 ms later.
A lone host that needs full packets as well is still not helped.

Across routers the same ports lost the probes of new lanes, and so held up, for as much as 5 s, the move that would have relieved them. They now have no vote on that.
Of 25 fresh seeds of `routed_publishers_that_start_together_…`, two lost messages. The vote cured one, and the probes the other. We had blamed the pacer, but with a backlog sent at 1.2 or 1.5 times the feed two of 21 still lost.

## A desk in fits

It fetches every hole at once, and its NAKs brought second copies, which took 9% of a socket that had a quarter to spare. It now sends none while it has a large debt.
Of 24 seeds at 10% loss, 12 ended over a second behind, and now 5 do. The test has four seeds, so it passes partly by luck.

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

These tests passed with the old design, and are expected failures:

- **A loss that all desks share** draws 9 to 11 NAKs, where three tests allow 5.
- **30% loss at 200 desks, with a window of 0.7 s,** loses 1% of the messages, with notices. A crowd gives way first, in case it is behind a policer. With the default window, 21.5 s of that loss costs nothing.
