# Recovery under overload

**The problem.** Recovery fed overload in two ways. It took a busy publisher's thread from its own feed, so that `publish` waited. And behind a stalling link it turned shared repair into a copy for each desk.
The first is [mostly fixed](bugs/recovery-holds-up-publish.md). **The second is only eased: a crowd behind a starved link still collapses in most draws.**

All runs were on a machine that other work kept full, so real figures are rough. Each figure is of one run unless it says otherwise. The trials are in the commits "Try changes to recovery under overload" and "Try more changes to recovery under overload".

## The publisher's thread

| Change, by itself | Scene | Longest freeze of a healthy desk |
|---|---|---|
| None | Real: 24 of 32 desks lose a tenth, and the publishers' core is nearly full | 1,306 ms, and 7,133 |
| Parity by the measured cost of NAKs, at a third of the thread | The same | **171 ms** |
| The same, at a sixth | The same | 58 ms |
| Desks that lose 6% more than usual always back off | The same | 622 ms |
| None | Simulated: 24 desks lose 15%, and a NAK costs 0.6 ms | 4,128 ms |
| Parity by measured cost | The same | 3,890 ms |
| Repairs and replies rationed behind late lanes | The same | 4,063 ms |
| Reading limited while lanes are late | The same | **134 ms**, but the lossy desks lost 99,717 messages |
| That, and lossy desks back off | The same | 134 ms, and nothing lost |
| None | Simulated: 16 desks return from cuts of 4 s, and the feed takes two thirds of the core | 2,727 ms |
| All changes | The same | **278 ms** |

- **A third, and not a sixth.** At 4 to 6 µs for a read, a sixth is under 42,000 NAKs a second. The peak workload draws about 45,000 (simulated), so it would always wait for parity.
- **Reading is limited only while lanes are late.** An earlier trial that always limited it froze healthy desks for 7 to 9 s, since their NAKs wait too.
- **A lossy desk backs off only once its publisher sends parity unasked.** Otherwise one bad cable would lose its quick repairs for nothing. The first version excused the path's usual loss, and so did nothing for a desk that always loses 15%.
- **Wrong guess: that the room for a feed can be told by counting packets.** The first fix counted all packets, and not only the lanes', when it asked whether a feed fits. On a bridge a multicast packet costs many times what a unicast one does,
  and the real feed still fell from 66,000 messages a second to 23,000. The second estimated nothing, and let a feed go first until it had had its earlier rate. That [cost messages](bugs/a-feed-that-outruns-its-link-starves-catch-up.md), so the first is what ships, and the figures in this entry are the second's.

## A crowd behind a starved link

The scene has 400 desks at 1% loss. Four feeds cross a link of four times their rate, which stalls for half of 15 s, and whose queue holds 300 ms of them. These are simulated, with a NAK and its repair at 9 µs.

| p99 in seconds, and messages lost | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| Unchanged | 6.8, 0 | 8.7, 657 | 8.2, 290 |
| Catch-up groups go back to their highest rate of the last second (*keep*) | 5.4, 0 | | |
| A run that any two desks ask for is multicast | 8.8, 2,931 | | |
| Lossy desks back off | 6.8, 1 | | |
| *keep*, and no unicast repair in congestion mode | 2.9, 0 | | |
| *keep*, and stalls do not make a path clear in congestion mode (*shared*) | 3.1, 0 | 8.4, 485 | 8.2, 224 |
| That, and a run is multicast for 2 + 1 in 32 of the listeners | 2.6, 0 | 8.5, 539 | 8.2, 224 |
| *keep*, *shared*, and a repair share of 0.3 in place of 0.12 | 2.1, 0 | | |
| *keep*, *shared*, and parity for each block | 2.1, 0 | | |
| *keep*, *shared*, and holes are left to lanes for 500 ms | 3.0, 0 | | |
| That, and a lane that gives up a run keeps its other gaps | 8.1, 836 | | |
| **What ships** | 3.5, 0 | 8.0, 254 | 9.7, 9,548 |

The last row also has other changes of the same day, which gave it fresh draws. Its third seed lost far more than any other run of that seed. We do not know whether that is chance.

**The outcome has two modes,** about 3 s and about 8 s, and seed 1 lies between them. So one seed proves little. The same scene with one feed and a quarter of the link behaves alike, in a quarter of the time.

What was kept, and what was not:

- ***shared*, but only where packets are lost.** Without that condition, desks whose path only delayed packets froze for 247 to 368 ms in place of 176 to 210 (three seeds). With it, the small scene's first seed went from 5.8 s to 2.7.
- ***keep*, but only when most fetches have lapsed.** The first version also hurried a new crowd. The groups then ran ahead of its last desks, which took 0.8 s to catch up in place of 0.4 (three seeds of eight).
- **Not kept: multicast for any run that two desks ask for.** Among hundreds of desks, two have separate bursts over most packets. The repairs then wait for the lane's share, and desks give up and fetch.
- **Not kept: no unicast repair at all in congestion mode.** Two tests showed it harming desks whose own paths were clear.

On real processes, 64 desks behind such a link froze for about 10 s with and without these changes, in three runs each.

### What the collapse looks like

From the timelines of seeds 1 and 2:

1. **NAKs overflow the way back.** After a shared run, a stall keeps the repair away for longer than any backoff. So every desk asks, on every lane, and repeats. That is 50,000 to 85,000 NAKs a second, twice what the link carries, and nine in ten of those that arrive are redundant.
2. **The lanes' share is too small** for the run and for the desks' own losses together, so both go to catch-up, uncoded.
3. **Publishers leave congestion mode in the middle.** Its first hold is 1.5 s. Data packets then triple, just as catch-up passes twice the feed.
4. **Catch-up then brings mostly duplicates.** Nearly every desk is on the catch-up groups, each lacks different scraps, and the backlog grows until the stalls end.

No one change cured seed 2 of the small scene, whose p99 was 8.3 s:

| Added | p99, s | Lost |
|---|---|---|
| Nothing | 8.3 | 19 |
| A NAK is not repeated until something new has been heard (*quiet*) | 8.8 | 488 |
| Congestion mode lasts while 32 desks are fetching (*hold*) | 8.0 | 125 |
| A repair share of 0.3 | 7.7 | 17 |
| Parity for each block | 8.8 | 284 |
| A catch-up group merges all backlogs, oldest first | 8.1 | 230 |
| The share, *quiet* and *hold* | 5.9 | 7 |
| Parity, merging, *quiet* and *hold* | 5.1 | 0 |

**Next,** in this order, and judged on at least six seeds of the small scene:

1. Code the catch-up groups. It is the only change that attacks point 4, which is what makes the collapse last. Keeping a lane's other gaps does not help, since a lane that gives up makes every hole overdue.
2. Let a NAK's backoff run only while its publisher is heard, so that first NAKs are suppressed through a stall as well as repeats.
3. Add *hold*, and a larger share where the desks' catch-up rates show room. Together with *quiet* they gained what none did alone.

## A costlier simulator

A real NAK and its repair take 7 to 11 µs, and the simulator charges 5. Real desks are also always told how long a packet has waited. Both are in the trials (`nak` and `waits`), and **neither is the default yet,**
since they turn up faults that have to be mended first. `Charges::nak_ns` is there for single tests.

| Test | With both | What is known |
|---|---|---|
| `a_loss_that_hundreds_of_desks_share_draws_about_ten_naks` | 15 to 23 NAKs for each shared loss, against 9 to 12 | It is the NAK's cost. Desks that are not scouts wait 1.25 round trips, which allows nothing for the publisher to read the scouts' NAKs. Allowing 10 µs for each scout gave 13 to 15 |
| `overloaded_desks_do_not_fill_the_uplink_that_they_share_with_healthy_ones` | `EarlyNotice` in seed 2, before the other changes | Not traced. An overloaded desk named messages that were 0.15 s old, as it does when it gives up a backlog |
| `reordered_answers_do_not_slow_a_fetch` | 284 messages lost, before the other changes | Not traced. It passes with either alone, and with the other changes |
| `a_slow_publisher_sends_parity_before_naks_fill_its_core` | A freeze of 151 ms, against a limit of 130 | Only if `--packet-cost` also scales the NAK's extra cost, which changes that test's load |

## Three tests that passed only on their own draws

- **Overloaded desks beside healthy ones** failed in 8 of 24 draws before these changes, and in 12 of 24 after them, which chance could explain. It also broke a promise, with `EarlyNotice`, in one draw before and three after, when the checker had become stricter.
  Healthy desks lost six messages in one draw after. To keep overloaded desks on their lanes failed in 3 of 6 draws, and so did deleting the floor at which they begin to fetch.
- **Publishers behind a policer.** 51845137 loses savable messages in 2 of 23 seeds. To merge all backlogs on a catch-up group did not help: of 12 seeds it lost savable messages in one, against none without it.
- **Publishers that share a narrow uplink** fails in 1 of 20 draws, with one desk frozen for 364 ms. That was not traced. [A ration that chance losses widen](bugs/a-cut-counts-twice-against-the-way-back.md) would fit.

## The first messages

A publisher still keeps its first messages for up to 3 s while a starved crowd joins. To delete that is a few lines, but [1,080 desks lost 151,589 messages without it](the-start-of-a-thousand-desks.md#the-start).
Late desks each fetch their own start, so it should wait for coded catch-up, and be measured on 32 idle cores.
