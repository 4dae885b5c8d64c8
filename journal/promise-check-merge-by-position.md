# Checking the promises after the merge by position

Feeds with members got [a new merge](merge-by-position.md). Large buses got digests, skipped heartbeats, [openings](../docs/protocol/openings.md) and paced requests, and catch-up changed.
Someone who wrote none of this listed what is promised, recorded real clients while nodes failed, and held the records against that list.

**Feeds gave three wrong answers and one hang that the simulated worlds had missed.** All four needed a subscription or watch that was dropped and made again, and all are fixed.
No run had a wrong picture. The only gap with no notice was five messages just before an `unsubscribe` (find 10). Plain publishers gave no wrong answer, on small buses or large.
**The runs prove little about time, or about losses with a notice,** because most had nearly full cores.

## What is promised, and what held

The wording is in [promises.md](../docs/promises.md) and [availability.md](../docs/availability.md). Counts are of the first 46 runs, and the last column is of the seven at 67a4a29e, which has the fixes. [Two more](#two-later-runs) followed.

| Promise | Trials, plain | Trials, feeds | Breaches | At 67a4a29e |
|---|---|---|---|---|
| Messages are whole, in order and not repeated, and epochs and runs do not mix | 12.0 million | 14.0 million | Find 1 | 0 |
| No gap is silent | 13.3 million | 15.6 million | 0 | 0 |
| A rewind that falls short says so | 62,000 | 78,000 | 0 | 0 |
| What a dropped topic was owed has its notice | 376,000 | 564,000 | 0 | 0 |
| No age is too young, and an old message comes only after `Behind` | 12.0 million | 13.9 million | 0 | 0 |
| A topic that lacks a message is `Behind` | 7.3 million polls | 4.3 million | 0 | 0 |
| `Current` is not told while no publisher can be heard | 168,000 | 98,000 | 216, all of feeds: find 3 | 0, but see find 6 |
| A map in step is one that its publisher had | 218,000 | 157,000 | 0 | 0 |
| No change is skipped | 1.3 million | 1.0 million | Find 2 | 0 |
| An old map is `Stale`, and no watch is fresh without its publisher | 2.5 million polls | 1.9 million | 0 | 0 |
| A watch is complete once all is calm | 265 watches in all | | 14: three by errors of the driver, and the rest as in find 4 | 0 |
| A crashed epoch's streams have open notices | 34,000 | | 0 | 0 |
| Nothing is called expired within its window | 791,000 | | 0 | 0 |
| A receipt confirms no more desks than lack nothing, and no fewer than had no fault | 103 and 61 closes | | 0 | 0 |
| Nothing is lost where neither end has a fault | 12.5 million | 14.2 million | 163,000 with notices, in five runs on cores 94 to 100% busy | 0 |
| `Silent` comes within 500 ms, and needs a cause | 2,146 and 6,581 | 814 and 6,429 | 100 late and 249 false, nearly all on full cores | 1 late, 6 false |
| A stream that is a window late has an open notice | 354,000 | 158,000 | 35,000, in five runs on full cores. The one that was read had messages waiting for a starved application | 0 |
| `publish` does not fail, or wait 250 ms | 13.4 million in all | | 24 waits, on full cores | 0 |

Messages were also lost, with notices, that had 2.5 s or more of their window left when a fault ended: 220,000 plain and 300,000 of feeds. At 67a4a29e, two runs lost 4,493 of feeds, which were not traced.
Three earlier cases were of a member that had been unheard for a window, and so was not waited for. In another, a publisher of 2,000 messages a second was cut off for 12 s, and healthy desks then stayed at the window's edge for 3 s.

## Finds

Scripts are in `outside/finds/stress`.

| | What happens | How often | State |
|---|---|---|---|
| 1 | A desk drops a feed's topic whose messages wait unread, and rewinds it. It gets some of them twice. The withdrawal took a topic's times of publication to rise, and two members' do not. `a-renewed-subscription-repeats-a-feeds-messages` | Once in the runs, and 107 to 126 times in each of three runs of the script | Fixed by 38e12e63 |
| 2 | A watch that is made again after a sleep is in step on a new topic, and skips its first five changes. In another run a live topic was called retired, for 90 ms | Once each | Fixed by 40f05171 |
| 3 | A desk that is cut off drops a feed's topic and takes it up again. It is told `Current` for the rest of the cut. So it was if one subscription replaced another, or after the notice for `>`. `a-renewed-subscription-is-current-in-a-cut` | In 12 runs | Fixed by 13d0109b and 67a4a29e |
| 4 | A watch of a feed with retired topics, made again during an outage, never becomes complete | In 9 of the 18 runs that renewed watches before the fix | Fixed by 0ade388b |
| 5 | A member that begins again from 1 in the same run is dropped as a copy, with no `Disagreement` | Each time | Fixed by 1097e8d9 |
| 6 | A new subscription that knows only a member which closed long ago is told `Current` for 5 ms, as its start is fixed | Seen once, by reading a record | 8d0c5865 aims at it. The case was not run again |
| 7 | A subscription that no member can answer starts at the last position that was heard, up to 10 s before the call | 7,015 messages in 13 runs | **Open** |
| 8 | A feed's `Overtaken` notice names delivered messages, or is open. The script of find 3 has the case that was fixed | 4 notices in two of the last seven runs, and 3 open ones in another | **Open** |
| 9 | A member's closed life is announced after its successor | 2 in one of the last seven runs, and in 16 of the 39 before | **Open** |
| 10 | A desk drops a topic while the leading member is cut off, and the other trails by 150 ms. Five messages have no notice. The first member had published them 250 to 321 ms before the call, and the second under 175 ms before it | Once, in seed 352 | **Open.** The desk could not have known of the earlier time |

## The runs

Each had 3 to 26 sources, 11 to 92 subscribing processes and 1% or 3% loss at every host, for 25 to 45 s. Together they had 4,468 faults and 13.4 million calls to publish, at 500 to 30,000 a second.
Processes were killed, closed, paused, hung and slowed. Hosts were cut off in either direction, from all others or from half, and moved. Members failed together, missed part of their source, reused names and changed runs.
Builds had no link-time optimisation. The driver changed between runs, so a seed may now deal other faults.

| Commit | Seeds on four or eight cores of their own, with how busy those were | Seeds on shared, full cores |
|---|---|---|
| Just before the merge landed | 301 (77%) | 302, 303 |
| b7ec842f | 304 to 309, 314, 315 (73 to 97%) | 311 to 313, 317 to 319 |
| 3953debd | 316, 323 (91 to 94%) | |
| 13d0109b | 325 to 331 (61 to 96%) | |
| 003f8355 | 332 to 334, 340 to 344 (38 to 86%) | 335 to 339 |
| 67a4a29e | 345 to 351 (58 to 95%) | |

Thirteen runs had 13 or more sources, and ten of those had 25 or more. Five had over 64 desks. That they used digests and openings follows from those sizes, and was not seen in the packets.
With 25 sources and 92 subscribing processes on eight cores that were 58% busy, the healthy desk's p99.9 was 92 ms (seed 347).

Seeds 320 to 322 are left out. Their cores were so full that members published past the end of the driver's log of the source, which spoilt the checker's numbering. Seed 324 stopped on an error in the driver.

### Two later runs

Seeds 352 and 353 ran at 7df6f852, on four cores that were 71 and 75% busy, with 249 faults and 644,000 deliveries. They had no duplicate, disorder, wrong picture or false freshness, and showed finds 7 to 10.
A healthy desk was up to 1.8 and 5.3 s late on feeds whose members failed together. That was not traced, and may be the stated wait for a silent member.

## The checker

Each member works out its source's whole log, so the checker knows every event, even those that no member published. `spoil.py` spoils a good record in 33 ways, and the right rule noticed each.
That showed one weakness, which is mended: a feed's gap went unjudged if its members had had faults, even where later messages had come.

The rule on `Current` was added after a record showed find 3. The old rules looked only at messages that were owed and missing, and took an open notice as the end of that. Find 4 resisted three small scenes, and was then reproduced in the simulator.

`outside/check.c` called an `Overtaken` notice out of order if the stream had had only an open notice. That was the judge's error in the scene `churn-faults`. Such a notice must now end before the open one begins.
In two runs of that scene at 67a4a29e the rule held. `join-late` broke in both, by up to 134 ms, and `healthy-p99.9` in one, with 56 ms.

## Members from the documents

Some 120 calls with old or bad input were made through the command, Python and C. Each that the documents forbid failed with a message that says what to do, and so did a C program built with the header of 72cf84a4.
A recording of three feeds by 72cf84a4 replays with the same text and JSON as there, and `--onto` plays all its messages. That release refuses a new recording of a feed, and calls it damaged.
Java was not tried. Two members that put one number on different topics were not always told apart by `Disagreement`.
