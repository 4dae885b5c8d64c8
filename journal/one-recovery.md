> Partly superseded by [one speed for each desk](one-speed.md) and [quick lanes](quick-lanes.md): leases, credits and block times have gone. Echoes and catch-up groups remain.

# One recovery in place of a dozen

Every figure here is simulated, unless it says otherwise. The results of the code that ships are in
[docs/performance.md](../docs/performance.md).

## The problem, and how we knew

At `round-1` the bus held 1.17 ms on a calm, roomy network, and nowhere else. With 5% loss its p99.9 was 5.4 s. With twice the
messages, or packets twice as dear, it collapsed within half a second, and on 2.5G ports it lost 12.5 million messages in
5 s. Each earlier failure had been given a mechanism (pace, jam, ration, thrift, convoy, rerun), and each new workload found
a gap between them. They had one fault in common: trouble made a message dearer, which made more trouble.

So we wrote down five invariants first (they head `tuning.rs`), and kept only what serves one of them.

## What we built

| Part | Invariant | Replaces |
|---|---|---|
| Every request echoes the latest timestamp seen, and what was sent since is not sent again | Conserved | Retry timers |
| A desk leases a speed to each publisher, and cuts it on delay or loss | Bounded, Outvoted | Pace, appetite, jam, ration, slack |
| What three desks lack goes once, on shadow groups that are ordinary lanes | Once | Convoy, rerun |
| Block time follows the median desk, from 1 to 64 ms | Cheaper under strain | Thrift, stretch, airtime |
| NAKs are answered with parity, out of an allowance | Bounded, Once | Plain resends |

We began with one request for both jobs, on paper. We kept two. A NAK names packets of a lane and can be answered by parity
within a millisecond; a fetch names messages and always works. The echo is what they share.

## Three choices, measured both ways

The other sides are in d8b74b4, and were taken out in 01b2f8b. Each figure is one run at full size, on seed 77, of a workload cut down to its first few seconds.

| | Chosen | The other side |
|---|---|---|
| | **A shadow for each branch,** thin ones merged | **A pool of six for each publisher** |
| `half-away`, until current | 2.70 s | 3.95 s |
| `core-blink` | 0.51 s | 0.57 s |
| `all-pause` | 1.31 s | **0.78 s** |
| | **Stay on the lanes while the hold lasts** | **Leave with a debt of 0.1 s** |
| `half-away` | 2.70 s | 2.63 s |
| `core-blink` | 0.51 s | 1.42 s |
| `all-pause` | 1.31 s | 1.47 s |
| | **Block time up to 64 ms** | **Up to 2 ms** |
| `double`, worst p99.9 and freeze | 5.3 and 65 ms | 79 and 762 ms |
| `peak --packet-cost 2` | 9.9 and 153 ms | 1,000 and 1,291 ms |

The last two are clear. The first is not. A pool needs few switch entries, but brings each desk more that it does not want, and `gigabit`'s ports have no room for that.
Our pool was made by merging shadows, so it did not charge the lanes for its groups. With `cheap-network`, where the supervisors' switch has no free entries, it fell behind more slowly, but still did.

## What failed on the way

Each row is an invariant that the first version of its mechanism did not keep.

| What we saw | Why | The mend |
|---|---|---|
| A few sick desks took a publisher's core with NAKs | Only repairs were bounded, not requests | A desk earns its NAKs from what it receives. Repeats cost too, and a congested desk sends none |
| Desks that left the lanes starved beside those that stayed | Lanes give way to nothing, and leases do | A desk off the lanes insists on the feed's rate for a while |
| A crowd's speed fell to nothing | Members cut one after another, each from the last one's cut | A cut starts from the recent peak |
| A deep queue never drained | Desks with the same backlog had different *first* holes, so they were served one by one | Crowds are matched by the widest hole, and four are told apart on a stream |
| A desk stopped fetching for ever when its feed went quiet | Evidence of loss faded only as packets came | It fades with time too. A test on real sockets and a found seed both showed this |
| A 20 ms queue stayed full and read as clear | It fills between two steps, and then looks like a longer path. Its bursts of loss counted as one outage | In a short queue every lost packet counts, and loss ends tolerance |
| Catch-up at a fifth of the spare room overflowed that queue | Fifty shadows at one pace sent in the same instant | Shadows are paced together, in turn. Pacing them without turns starved some, whose members then fell back to unicast |
| Strain *raised* the cost of a feed that everyone wanted whole | Its one trunk was dropped for fifty branches | Trunks go only where they are second copies |
| On real processes, a crowd paid its debt too slowly to beat the window | The median left out those set apart, so each one raised it and set the next apart | They count, and only a lasting difference sets a desk apart |
| On real processes, five times a link's capacity went by unicast | Desks that gave up on slow shadows got a full lease each | If strained, they share two leases with the rest who are apart |
| Half the desks left lanes that fitted the link, and starved | The link then had to carry lanes and shadows both | Nobody leaves lanes that have already given way |
| A path that reorders made crowds crawl | Late fetches carried old, low leases, and a shadow follows the lowest | Fetches are numbered |

The last took longest to find. On 25 seeds of `reordered_answers_do_not_slow_a_fetch`, 126 messages were lost. We guessed at
the lanes' patience (156), the echo (150), the overlap on leaving (114), and ignoring congestion altogether (136). Never
sharing lost none, and would have been a mode for one failure. Sharing at twenty times the pace lost 4, which pointed at
the pace. Numbering the fetches lost 1.

## Wrong guesses

- **That an outage is best mended by a fetch.** It is too slow: a crowd takes two round trips to form. Outages are resent on
  the lane, to the first two askers by unicast and then to all. Resending to all at once drew 6.6 NAKs for a shared loss, but
  made each desk pay for every other's outages.
- **That a quick start is free.** A first window that doubled each millisecond suited small debts. Given to four desks with
  a backlog, on a link with half a feed to spare, it cost all 48 desks packets, and 4 s. Backlogs now start at half the feed's rate.
- **That delay is enough.** A path that has become longer, or swings, looks like a queue that will not drain. What five cuts do
  not cure is tolerated. This is the least tidy part of the design, and `congestion.rs` is where we would look first.
- **That a reply to every member is harmless.** Ten bare timestamps a second, to keep publishers from seeming silent, took one narrow scene from 1.6 s to 7 s
  in seven seeds of eight. We did not find out why. A member now asks for one only when it has had nothing.
- **That a wider backoff is free.** On 1.5 s of `shared-outages`, 1.5, 3 and 6 round trips for each e-fold of listeners drew 112, 36 and 12 NAKs a loss,
  with freezes of 72, 36 and 90 ms (one run each; the last also allowed larger bursts of NAKs). We took 3. Over the whole file, on other seeds, that
  took NAKs from 114 to 35 but p99.9 from 11 to 41 ms, so it may be the wrong choice.
- **That the simulator's narrow links were hard enough.** The audit's, on real processes, broke the first version in twelve
  cases of twelve. One of them is now on the fake clock, in `tests/scenarios/narrow.rs`.

## What was still wrong at 44fa071

[The next entry](behind-one-link.md) takes these up.

- **It can still collapse behind a narrow link.** Of 200 seeds of `lineside-lab swarm --narrow --from 2000`, 120 fail a test of stability, and 39 of those lose
  messages that could have been saved. (At `round-1`, 156 of 200 failed.) Two causes are known. On a link that is always narrow, block time falls until the link
  overflows and then rises again. And a minority behind such a link cannot move the median.
- **[The audit fails](audit-runs.md).** The keyed `medley` and the plain `slow` passed at 4e739f7 and not at 44fa071, under different load. Look there first.
- **Large worlds are no better than before.** One batch of 16 (`--large --commit 4e739f7`) had one stable. Seeds 82262519000000, 2, 5, 7 and 11 were unstable, and none has been
  diagnosed. Seven ran out of 28 GiB: desks now hold live data while they catch up, and the simulator stores every desk's copy.
- **Two rows got slower.** `core-outage` went from 4.5 s to 5.6 (7.3 on another seed, at 4e739f7), and `hiccups` from 2.75 s to 3.5. We suspect flooded shadows in the
  first, and in the second a crowd that newcomers keep pulling back. Neither is shown.
- **Small seeds that lose messages:** `--promises-only --replay 7413319221367`. At 4e739f7, [9800710](bugs/slow-start-on-a-reordering-path.md) and 10120794 did too.
- **A crowd goes at its busiest member's speed.** In `half-away` the mean desk uses 0.55 of its core while the busiest uses 0.9.
- **Leaving and rejoining the lanes** has more rules than any other part, and is where most slow recoveries end up.
- **Some rules were added to get one scene through,** which is how the old recovery grew. They mend no invariant, and should go when the mechanism under them is mended:
  - No parity during an opening, if under one listener loses the average packet (`narrow.rs`, whose start overflowed its link). *Bounded* had broken: the lanes' overhead still has no cap.
  - A separate test of loss for queues under 50 ms, so that `a_few_desks_with_a_backlog_are_not_starved_by_a_delay_that_many_feel` still passed.
  - No first window for a backlog, and a shared lease's floor of an eighth of the feed (`narrow.rs`).
  - No private resends and no saved repairs from a block time of 8 ms (the audit's `stop`). *Bounded* had broken, and with only a minority strained it still does: private resends are outside the lane's allowance.
  - A new member may be sent more than its lease for three steps, and lanes get at most 50 ms beyond their block time (`reordered_answers_do_not_slow_a_fetch`).
- **It is not smaller.** The core has 13,100 lines, against 11,700 at `round-1`, freshness and partings included. `tuning.rs` has 44 constants, where we aimed at 30.
