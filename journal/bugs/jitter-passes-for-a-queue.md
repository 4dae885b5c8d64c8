# A desk whose path has tens of milliseconds of jitter mends its losses more slowly than they come

Status: fixed

**How it showed.** On 30 real machines, over the UDP fabric, desks with no fault lost 4,017 of 308 million messages, with notices. The p99 was 2.4 s.
f6e956b lost none, with a p99 of 71 ms. That was one run each: peak's traffic at `--rate-div 5 --desk-div 10`, 1% loss both ways, and a crash of four publishers at 10 s.

## What the records say

- All the loss was at the nine subscribers of one machine, and from publishers that crashed. Holes that had been open for seconds, one of them since 4.1 s, could then never be filled.
- For the first 10 s that machine's trunks stood still 63 times for 100 to 290 ms, mostly several at once. Over the run it dropped 51,688 packets on the way in, its desks' sockets dropped 67,280 more, and 12% of its packets took over 40 ms. Why is not known: 13% of its CPU was stolen.
- In f6e956b's run that machine dropped nothing on the way in, and 2% was stolen. **So the two runs do not compare the versions.** But the new version's own requests may have added to the load: it sent 76,000 NAKs a second in the first second, against 13,000 later.
- Some thirty desks on other machines had a p99 of 0.5 to 2 s, and lost nothing.

## A small world

Four desks and four publishers, 8,000 messages a second for 20 s, default settings, and no crash. Nothing is a hundredth full. Each desk loses 1% both ways, and their rack 5% more in outages of 60 ms.
The jitter keeps packets in order. The table gives messages lost at healthy desks in 24 simulated runs (seeds 101 to 124), and in brackets the runs that lost any.

| Jitter up to | 20 ms | 40 ms | 60 ms |
|---|---|---|---|
| f6e956b | 0 | 216 (2) | 10,251 (11) |
| Now | 0 | **3,143 (7)** | 4,049 (9) |
| Trial: no queue cuts the speed | | 0 | 0 |
| Trial: requests are never rationed | | 113 (1) | 44 (1) |

Both versions have the fault. The new one is worse at 40 ms and better at 60. With the jitter alone, or the outages alone, neither loses anything, and the p99 is 0.3 s at most (8 runs).
That the real desks failed in the same way is inferred: the records hold neither their speed nor their ration over time.

## Cause

The design says that a desk yields only to delay that its own traffic makes. Two places break that.

1. `presence/way_back.rs` takes any hello that is 15 ms later than the quickest ever for a queue, and rations NAKs. More of the outages' packets are then left to fetches.
2. `catch_up/delay.rs` excuses a delay that is level, one that reorders, and one that swings by over 32 ms. Jitter that keeps order is none of these: each step's quickest packet is 30 to 50 ms late.
   The speed is cut again and again, and nothing asks whether the cuts have helped. In a traced run two desks of four were under 0.05 of the feed for half the time, while they lost 0.06.

With the first trial the p99 is under 1 s in all 48 runs. Neither trial is a mend, since each removes what protects a link that is really full.

Even that would not have saved every message from the crash. With a crash at 10 s added to a like world, 8 runs lost 2,145 on f6e956b, 1,230 now, and 1,012 with the first trial.
Any hole that is a quarter of a second old when its publisher dies counts.

## A partial mend

While NAKs are rationed, fetches do the lanes' mending. So a fetch could always ask for the 0.12 of a feed that the cheapest lanes may spend on repairs, unless loss is heavy.
That is the commit "Let fetches have the lanes' repair share while NAKs are rationed". On 24 seeds that it was not chosen on (201 to 224):

| Jitter up to | 40 ms | 60 ms |
|---|---|---|
| f6e956b | 0 | 11,149 (12) |
| Without it | 3,779 (6) | 4,571 (11) |
| With it | 0 | 0 |

It stops the loss and not the cause: the p99 is still up to 5.3 s, and a path that loses over 0.12 would outrun it.
With 0.12, `a_few_desks_with_a_backlog_are_not_starved_by_a_delay_that_many_feel` failed. A desk learns what delay is usual only while the shadows go at 0.1 or less.
So the product has 0.1. On seeds 201 to 212 at both jitters it loses nothing, and the longest freeze is 6.4 s. [More was tried](../delay-of-others-making.md).

| Also tried, on seeds 101 to 124 | Lost at 40 and 60 ms | Worst p99 | Why not |
|---|---|---|---|
| The same with 0.25 | 0, 0 | 1.8 s | It is twice what a tight link is known to bear |
| Outside a crowd, only heavy loss cuts the speed below 0.1 | 0, 0 | 6.4 s | It gains less, and touches more desks |
| A swing of 8 ms is other people's if the delay is over 32 | 1,810, 0 | 10 s | It only moves the threshold |

## Wrong guesses

- That holes outlived the window in the real run. Their publishers died first.
- That some slow publishers' paths pulled down the desk's one speed. With a delay that wanders up to 60 ms at two publishers of ten, and 1% loss, nothing was lost, and the longest freeze was 0.4 s, against f6e956b's 0.7 (one run).

## The fix

An outside test of recovery found three more losses of this cause, on real processes: a cut of 2 s on a jittery line, a desk with `peers` on one, and a long cut of a half-full link under feeds that tick.
[Desks measure jitter, and tell it from a queue](../jitter-or-queue.md). That entry has the trials and the cost. All three scripts pass.

**Tests.** `desks_on_an_idle_path_with_jitter_and_short_outages_freeze_for_under_three_seconds`, and the first five in `lab/lineside-sim/tests/savable.rs`.
