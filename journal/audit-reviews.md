> Superseded by [one judge of real processes](one-outside-judge.md). The judge described here has been deleted.

# Changes to the judge, and to fault tests

A fault test that fails is cured in the bus. If the test was wrong, its replacement must be as strict, and somebody who did not write it checks that.
These are the checks made for [the audit](audit.md).

## Where the audit was wrong

Each of these failed a run. The rule was corrected, and the kept record judged again where its format allowed.

| It demanded | Why that was wrong | Now |
|---|---|---|
| No legible datagram with a key | It counted those of the stranger that has no key | Strangers' messages carry no watermark. The limit is still 0 |
| That a notice fit the subscription to each message's own topic | It names numbers of a whole stream, as documented | The oldest subscription to any declared topic of the stream |
| No `Closed` after an open notice, of a twin | One taken for dead may come back, as documented | It then owes again everything that the notice covered, which is stricter |
| `Silent` within 500 ms | Open notices had come sooner, and say more | Either, within the same 500 ms |
| That a backlog be cleared in so much time by the wall | Every other limit leaves out starvation | The same lengths, without it. On an idle machine nothing changes |
| `Silent` within 500 ms of a cut, at the tapped desk | On a quiet cable, the meddler released a held heartbeat over 200 ms into the cut | It drops what it has held for 40 ms |
| `has_twin` of the two strangers | With a key, they cannot hear each other | Of members only |
| That a twin which was taken for dead had had time to say where a subscription starts | It counted time after the notice | Only time before it, and only for a notice that the publisher is gone |

Twice the documents promised too much, and they were changed rather than the bus. A topic added to a stream that is already
followed starts where that stream has got to, which was once 19 s before the call. And a desk that first meets a publisher in
its last moments gets open notices before `Closed`, as the protocol's specification already said. Neither loses a message silently.

A second reader checked the changes in 47c4d13, b74a518 and 9aab133. One rule had been loosened too far: any desk that could
hear a close for under 300 ms was let off ending exactly, even for streams that it had long followed. Since e06c5a1 only
a stream that it had not met is. 47c4d13 also gave each client its own share of the processors. Less starvation is then
excused, so limits on time are tighter, but there is also less of the starvation that exposed the silent gap.

`crowd` and `jam` also demanded that some feed rerun its lanes, which nothing promises. On 5511d68 a convoy served them every time, so three runs that broke no
rule ended as not proven. Since 1d233a8 they demand a convoy instead, and the three records pass. Only `rerun` now reruns on real sockets, with no convoy beside it.
A second reader found that sound.

The last three rows of the table are 6b848da and d62baa3. A second reader found them sound, and also 28f83a9, which moved the demand that harm strike inside
a rerun from `crowd`, where reruns had become rarer, to the new scene `rerun`.

## Fault tests that others changed

| Change | Finding |
|---|---|
| `top`'s congested desk got a faster port, and either of two states (bd81060, 2e802fe) | Weaker, and needlessly. The first port and the exact state are back (183287e), and passed 6 runs of 6 |
| The soak lets memory rise with the bus's own high-water mark (c5bf70a, a44cc2e) | Sound. The old rule took a late backlog for a leak. The new floor catches a leak that the bus accounts for, and the allowance shrank |
| The swarm excuses loss, with notices, when a hold of 64 KiB is under four round trips of the feed (1b9ecb7, 433d8f7) | Accepted, though weaker there: nothing promises no loss with so little memory. Promises are still demanded, and no loss with enough. Of 16,000 seeds, 176 could have used the excuse and none did |
| A close that leaves a gap now expects `Silent` too (3fd9fd6) | As strict: it still compares the whole story, and the event is newly promised |
| Larger messages for the distant subscriber (4d62942); the latecomer alone (16c6f29) | Stricter |
| The isolation tests wait 250 ms before traffic (0cc5eb0); streams move among 16 groups (3fd9fd6) | Sound. The fault still strikes under load with the same 2 ms limit, and the second asserts that something moved |

From 5d5d16d on. None is weaker than what it replaced:

| Change | Finding |
|---|---|
| `bottleneck.rs` moved into `crowds.rs` (32e27c7) | The same workload and limits |
| The test of a rerun was renamed, since a convoy now serves it, and a new one forces a rerun (5ef784a) | The same workload and limits. With reruns switched off, the new one fails |
| `held_bytes` became 128 MiB by default, so the bound on forged fragments rose from 64 to 256 MiB | Still twice the setting, and it still bites: a victim allowed 400 MiB fails it |
| New fields in `wire.rs`, `floods.rs`, and the tests of the stream's model and the layout | No expectation was dropped |
| The desk benchmark pins its desks (6a77654) | An easier workload, but no fault test, and the old one is kept as `desk-unpinned` |

The soak's rules and the swarm's generator and excuses did not change. The swarm's kept seeds only grew in number.

From 36ac451 on. One was weaker:

| Change | Finding |
|---|---|
| The test switch queries its hosts once an interface is up again (4c33ae3) | **Weaker:** nothing then showed that a host reports its groups unasked. A new test does, on a port that cannot open late (776b947). It passed 30 runs of 30, and fails if the reports are dropped |
| Stragglers are caught at the publisher, and handed straight to the desk (538e82b) | As strict: the same assertions, and the desk is handed more |
| The test of overflow waits until its desks are on the lanes (e27402d); that of sources, until the joins are made (0e485cf) | As strict: the same faults and counts. Neither ever claimed a time |
| The lab dates a crash from the kill, and does not wait for the kernel to clear up (ca7867c) | Sound. Less is owed, but only for a time when the process was dead, and its successor starts sooner |
| Every wait, child and step has a limit (cd31037) | Stricter: exits must succeed, and a test that passed on a short stream now demands all 200 messages |
| A kept seed was renamed; new fields in `wire.rs` and `floods.rs`; a private directory for a file (b3ae8b7); the test beds share their constants (54b3094) | The same workloads, values and expectations |

The judge's rules, the lab's checker and the swarm's excuses did not change.

From 8d88115 to d8b1a82. None is weaker:

| Change | Finding |
|---|---|
| Scenarios and the command's tests moved to other files (0b105a6, 6ba7b32); the fabric's packets and the workload's timeline too (809bc7f, 498cba0) | Compared line by line: the same workloads, limits and assertions. One test has a new name |
| The crowds share one workload and one check of the freeze (3d4698a); eight new scenarios, and packets picked by kind rather than by a byte (34c6a76) | The same values |
| The second twin's messages, and the lab's exit code, are demanded (87dbb3a); three tests of crowds gain a run or an assertion (2e9e638) | Stricter |
| The unit tests of rewinds have 20 and 11 desks, not 8 and 3, and count packets (797cf44, d8b1a82) | They follow the rule as it changed, and are no fault tests |
| The dissector's tests run `tshark` as nobody (e5fab92) | The same assertions |
| The lab says when a publisher opened, or a link changed, late (09be093) | As strict: no verdict reads a caveat, and a new test shows that it excuses nothing |
| The desks of the lab and the simulator drop the notice for `>` (c16dce5) | As strict for every other event, and it excuses nothing. But they do not judge it, so the swarm would not see a false one |

The judge gained a rule for that notice (c830ec3, 9bcacd8), which it would have called not `Genuine`. No other rule or limit changed.

From d8b1a82 to 9b22dea only `held_up.rs` changed (51b2064), and the judge did not:

| Change | Finding |
|---|---|
| Its stand-in for the sockets can be locked out of the control group | As strict. The old test leaves that off, so every join and leave passes as before, with the same delays and assertions |
| A new test locks it out | **It proves less than its name says.** It passes on a bus that [still had the gap](audit.md#the-fifth-audit), since the socket's filter never learns of the rejoin |

From 9b22dea to ef2adbf tests were only added. No existing test changed, nor the judge, its scenes or the lab:

| Change | Finding |
|---|---|
| A test holds up the kernel beneath the socket's filter (443ee38) | It covers what the test above missed |
| A unit test of history's rate (b32ec59) | It covers the rate's floor. That live topics go first at a desk that pulls (`wants.rs`), and that a fetch for history ends after 40 ms, **have no test of their own** |
| A convoy that is held back loses two packets in three (ef2adbf) | It fails on b32ec59 and passes on ef2adbf. It has no desk that is [deaf to the group](audit.md#the-sixth-audit) |

From ef2adbf to a3a6885 one test was added, of a path that becomes 40 ms longer. No other test changed, nor the judge, its scenes or the lab.
**It proves less than its name says:** with 80 or 200 ms in place of 40, [desks still lose messages](audit.md#the-seventh-audit).

From a3a6885 to b2d166b the judge, its scenes, the lab and its checker did not change. These tests did, two of them while they were being written:

| Change | Finding |
|---|---|
| The test of a longer path was replaced: everything is now delayed, by 40 to 400 ms, after a cut and not a rewind (7e3966c) | Stricter, but it dropped the rewind. That is back, with three delays, as `desks_that_rewind_just_as_their_path_becomes_longer_lose_nothing` (509eac6) |
| The last wait of `back_from_a_cut` went from 500 to 1,000 ms, after 400 ms of delay had failed it (before 7e3966c) | **A time allowance was loosened after a failure,** where the rule is to cure the bus. It is sound as a test of loss: no promise names that time, every message is still demanded, and b5ed16a meets none of the four delays. But 500 ms was not impossible, since desks that are current need 400. These are still catching up and need 970, so the old form still fails, and the new one has 30 ms to spare. It does not check `Silent`, which is told 204 times there, 18 of them for the cut. b5ed16a told it 42 times, and lost messages |
| `a_site_on_a_narrow_link_gets_over_a_blink` went from 30 Mbit/s and 3 s to 25 Mbit/s and 8 s (b2d166b) | Sound. The bus passed the first form (1.4 s), and so did one without the rule that it tests (1.9 s). The second takes 3.9 s, and without the rule never recovers. But nothing now holds 30 Mbit/s to 3 s, which b5ed16a failed. **It proves less than its name says:** it fails with 3 seeds of the first 6, and [a shorter blink](audit.md#the-eighth-audit) is worse than before the rule |
| `a_long_queue_on_a_narrow_link_loses_nobody_anything` also limits the freeze (72b306b) | Stricter |

From b2d166b to ba36af8 tests were only added. The judge, its scenes, the lab and its checker did not change. The workloads were run with `lineside-lab sim`, on both versions:

| Change | Finding |
|---|---|
| `a_site_on_a_narrow_link_gets_over_a_blink` gains a case with a cut of 0.1 s (8a9975e) | No weaker: the first case and both limits are as they were. **But the new case does not guard the cure.** It passes on b2d166b too, in 2.0 s of the 8 allowed, and so do 5 seeds of the first 6. The first case still fails on 8a9975e with 1 seed of those 6 |
| `a_site_on_a_narrow_link_stays_on_the_lanes_through_a_short_hole` (ba36af8) | Sound, and it does guard it. With its own seed and five others, b2d166b never recovers, and 8a9975e is current in 0.2 s. No test has [a cut of 1.4 s](audit.md#the-ninth-audit) |

From ba36af8 to cd023e9 one assertion of a unit test changed. No fault test did, nor the judge, its scenes, the lab or its checker. It was checked by reading:

| Change | Finding |
|---|---|
| A crowd had to leave the lanes at once with a backlog of 3 s. Now it must stay with one that shrinks (cd023e9) | Sound. The old assertion only described the bound that was removed, and the old rule would fail the new one. But nothing now shows that a crowd leaves with a *large* backlog that does not shrink, which takes 1,125 ms where it took 75. No simulated test guards the cure at 1.4 s, or has [the longer cuts that now collapse](audit.md#the-tenth-audit) |

From 100678a to 60df21d no fault test was weakened. The judge's rules, its scenes, the lab's checker and the swarm's excuses did not change. It was checked by reading:

| Change | Finding |
|---|---|
| The unit test in `lag.rs` was replaced with its rule (0947117, 60df21d) | Sound, and no fault test. A crowd had to leave with a hole that did not shrink, and now must stay unless it grows. Nothing tests that a desk which left comes back on hearing of the crowd (4beb6ad) |
| A stream that is younger than its subscription no longer asks where to begin (4431091) | Two tests of a publisher that dies before saying so thereby lost their aim. Each gained a twin with an older stream |
| New scenarios, simulations and kept seeds; a new field in `wire.rs`; a new argument in the stream's model | No expectation was dropped |
| The audit's first reading of the scheduler is taken again if a thread ends during it | It used to end the run with no verdict. Later readings are as they were, so no more is excused. Its test fails without the change |

From 60df21d to 6b9b78c tests were only added, and the judge changed only as in the last row above. A second reader checked that too:

| Change | Finding |
|---|---|
| The first reading of the scheduler is taken again (6931511) | Sound, by reading. It still takes only a whole reading, and still fails if there is none |
| `a_publisher_that_crashes_before_its_lanes_open_is_still_announced` | It guards the cure: it fails on 60df21d. It has only a near desk with no loss |
| `a_desk_comes_back_if_it_hears_of_the_crowd_just_after_leaving` | It is the test that was missing above. It was only read |

With the scene `slow`, the judge was wrong four times. Each was corrected before the scene joined the audit:

| It demanded | Why that was wrong | Now |
|---|---|---|
| `Silent` of a publisher that the desk no longer wanted anything of | Nothing of it is on the screen | Only of one that is wanted. In the older scenes every desk always wants something of every feed |
| No `Deaf` while a closed publisher lingers | It has closed | It counts as heard until its close |
| `Deaf` 500 ms after a feed's end, behind a full queue of 200 ms | Its packets were still arriving | 500 ms and the queue |
| `Behind` for a topic declared during a cut | Its name cannot have come | From its first message or notice, or 500 ms of clear time after its declaration |

A second reader found all four sound. The first two follow the documents, and excuse nothing in the older scenes. The third adds only the case's own queue. The fourth is now a stated
limit of the bus, and `WarnedFirst` still binds such a topic's first message.

The same reader checked what follows, up to 090ce7e. Two changes were weaker, and have been made strict again:

| Change | Finding |
|---|---|
| The rules of [the narrow family](audit.md#the-narrow-family) | Sound. Backlog over spare capacity is d / (m − 1), a relapse fails, and a backlog is hopeless only if it needs a whole window. *Current* means no message over 250 ms late, as for `Behind`. What a stopped publisher makes up for cannot be prompt on any bus, and `CaughtUp` bounds it. But no case has a backlog that needs 4 to 10 s, so the edge of the window is not tried |
| The audit accepts what comes after `unsubscribe` (43d7880, 090ce7e) | **Weaker.** The promise had changed, so the old rule was wrong. But any desk could now be given messages after the call, and none had to be given what it was owed. Now one with no trouble gets nothing, as before, and what was 250 ms old must be delivered or named. Each has a tampering |
| The checker credits a dropped topic with what comes after it is taken up again (8f92b65) | As strict. A later visit pays only if it begins no later than the debt, its holes are judged, and a notice may not begin between two subscriptions. Both have a case that fails. It also waits for more |
| The test of a closed pipe has a larger workload (492d166) | As strict: the first did not parse, and the assertions are the same |
| The checker's tests tell `kept_promises` from `passed`; the rough workloads must parse too (74cf6b5) | Stricter. The old assertion stands under its new name, and a healthy desk's loss must now fail a run |
| Under 100,000 packets, `back_to_normal` compared the best half second afterwards with the worst before (56cad07) | **Weaker,** since one good half second excused all the others. And at any size, no deliveries counted as a p99.9 of 0, not infinite. Both are undone. The rule [does fire by chance](scoring.md), but we know of no replacement that is as strict. Of small seeds 0 to 2,999, none failed, and now 141, 1161 and 2339 do |
| A fault is within par if the spell that it is part of is (56cad07) | Accepted, though kinder: no desk can be current while the next fault lasts, and one late spell counts against all its faults |
| The command's scenes skip `Behind`, `Current`, `Deaf` and `Hearing` (2137777) | As strict for every older event. The fake clock and `slow` judge the new ones |
| The recordings' tests pick events by kind, not by place (2137777) | Stricter: the same nine events in order, and `behind` and `current` besides |
| A draft of eight messages is cut six and two, not seven and one (2137777) | As strict: records grew by their stamps, the cut is still exact, and each stamp is checked |
| New bytes in `wire.rs`; the dissector, the alerts, the fuzzer's rig and the scenarios' driver (2137777) | No expectation was dropped. The alerts' inputs follow their new gauges, and every scenario now checks ages |
| 3503706 | It only added tests |

## Harms that wait for the catch-up, and runs in processes of their own

| Change | Why | As strict? |
|---|---|---|
| `catch-up` replaces `rerun` | Its harms struck 1.2 to 2 s after a cut, which suited a mechanism that is gone. Three kinds of six never met a catch-up, so it proved nothing | The same cast, draws, cuts, rules and limits. Only the moment of each harm changes. `crowd` still strikes by the clock. |
| Its evidence of a catch-up is that half the desks lack old messages while the feed sends on shadows. It was that the feed sent more packets on shadows than live | One run whose feeds sent on shadows for 2 to 6 s after each cut had no such sample | Weaker in what it asks of the counters: two packets a sample. Stricter in asking the desks' records at all, and that a struck desk was itself behind. |
| Each run of a whole audit has a process of its own | Later runs started their clients seconds late, and a feed could begin after its fault. By inference, forking was slow once judging had made the process large | A run is now the same alone and among others |
| A run whose stage starts a node over a second late is not proven | The judge had passed such a run | Stricter |

A second reader checked those (c2213d2, 9f4c6ab), and the tests that 730de3b changed:

| Change | Finding |
|---|---|
| `rerun` became `catch-up` | As strict. The cast, draws, seven groups, rules and limits are the same, and each of six kinds of harm must still be shown to have struck in a catch-up. A feed that dies sooner owes less, but five of its nine chances bring no death, and `crowd` keeps the old timing |
| Its evidence | As strict. Two packets on shadows would prove little alone, but half the desks must also lack messages over a second old, by their own records. Each condition has a case that fails without it |
| `jam` became `tight-crowd` | Only the name changed |
| Forged fetches state an interval of 25 ms, which the publisher used to derive from the lease | The same for large leases, and for floods that renew theirs all the time. **Weaker** in `a_small_hole_does_not_wait_behind_history_on_the_same_lease`: its lease had lasted 225 ms, and now lapsed 125 ms before the small hole was asked for. It has 75 ms again, and passes |
| New bytes in `wire.rs` and the dissector's test | As strict. They are still by hand, and a closed hole is added beside the open one |
| A lease must grow fivefold in four steps, where it grew 32-fold in five | It demands less speed, but is no fault test: it restates the rule, exactly as before. The limits on catching up are elsewhere, and did not change |

The tests that changed with unicast copies, switches and keyed state were checked by reading:

| Change | Finding |
|---|---|
| The routed cases went from 2,000 to 400 messages a second, and their routers got priority, after they had failed (2acfb2e) | **Weaker, and nothing as strict replaces it.** The reason given is that an emulated router cannot forward so much, which we did not measure. They show nothing about routers above 400 a second |
| The lab adds to an age the time between two readings of its clock (2acfb2e) | Sound. Only the time that the call itself took is allowed, and the audit's own rule is unchanged |
| A network that passes only unicast must now lose copies too, to be silent; the forgotten subscriber's publisher has no `unicast_budget` (729a8b6, 2acfb2e) | As strict: the same times and stories. The old networks are now meant to carry on, and `unicast.rs` demands that |
| The command's scenes pass over `Unicast` and `Multicast` (729a8b6) | As strict for every older event. But they would not notice a needless fallback |
| With sources named, the joins are counted exactly (d1da33e) | Stricter |
| The checker lets a topic's `Behind` take over from one for `>` (42603c9) | Sound. A poll made under a warning claims nothing, and a late `>` still fails |
| A simulated screen is slow only while its fault lasts (7964ae5), and is judged after every batch (f624a48) | The first makes the fault what its file says. The second is stricter |
| The swarm gives desks only `peers` where the budget suffices and every publisher lives half a second, after 14 seeds of 30,063 had failed | **Narrower.** Both are stated limits now, but no seed shows that a desk beyond them is told the truth |

## Desks that join a running feed

In the drawn narrow cases, 48 desks join within a second, and each begins with a debt that no fault caused. We asked whether the test was wrong to count what follows. **It is not, and it stays as it is.**
The requirement exempts no desk for being new, a restart is a join, and the judge already leaves out each desk's first half second. Nor do the debts explain the delay (730de3b, seed 9291083, 15 to 36% excused):

| Link | All the debts, about 0.75 s of feed, need | Desks were frozen for |
|---|---|---|
| 3x | 0.4 s | 1.6 s |
| 2x | 0.75 s | 2.2 s, and so was one that had already been current |
| 1.5x | 1.5 s | 4.5 s |

For part of that time the publisher sent catch-up into a third of the spare room, or less.

The longer lease in `a_small_hole_does_not_wait_behind_history_on_the_same_lease` (689b88d) was read by somebody else. It keeps the history waiting for longer, and so is the stricter.

## Tests that had been loosened

Each was tried in its old form by someone who had not changed it.

| Change | Finding |
|---|---|
| `multicast-fails.toml` went from the peak to 8,000 messages a second (7c1e5b8) | **Restored.** The light one is kept as `multicast-fails-light.toml`. It has been run only simulated and scaled down, with `--rate-div 100 --desk-div 10`, where it passes. No test runs it |
| The block time had to be 16 ms or more, not exactly the longest, and had 4 s to fall, not 3 (0a692c7) | **Restored** in `the_block_time_falls_again_…`, which passes. After half a second it is still rising, so `two_congested_desks_make_lanes_cheapest_and_one_does_not` keeps a lower bound |
| A flood may draw repairs for a third of the packets, not a quarter (0a692c7) | **Not restored.** The bus sends 1,270 for 2,500 packets, and the old bound was 1,137. That is `REPAIR_SHARE`, 0.3, and what was saved up. Both bounds restate a constant, and nothing promises a quarter |
| `a_small_hole_does_not_wait_behind_history_that_is_giving_way` lost its check that history is held back (f9d958b) | **Not restored:** it fails, and is wrong. Its path is longer by 15 ms but has no queue, so nothing need hold the history back. `…_that_fills_the_port` has a real queue, and makes the check |
| `may_lose` demanded that a lack of multicast be got over only with four desks or fewer (303f265) | It now also does with any number whose copies fit, and after a `forget` |
| `suits_peers` (303f265) | Restored for seeds from 10^13, so that kept seeds mean what they did, except where a feed's bare messages for all subscribers pass `unicast_budget`. Without it, 3 of the 20,000 seeds from 200000000 failed, for [a bug](bugs/over-the-unicast-budget.md) that is mended. With no exception at all, 1 of the 16,840 from 10^13 then failed, in which nine desks needed three times the budget |
| The routed cases went from 2,000 to 400 messages a second (2acfb2e) | Restored. [Every run](routers.md#every-run-on-the-present-recovery) is on record |

## The judges' excuses

A review listed every test that had changed since `round-1`, and every place where a judge lets off what is promised. This is what became of each. The loosened tests are [above](#tests-that-had-been-loosened).

| Change to a test | Now |
|---|---|
| `forget`, `mtu` and passing `drops` impair | For one second where copies fit and all have met. Otherwise they excuse delay, and loss only [as any fault does](../docs/lab.md#what-excuses-a-loss) |
| `make test` holds its seeds to the promises, and not to stability | **Stays.** They must now also lose nothing needlessly. Narrow worlds are judged in `bystanders.rs` and `crowds.rs`, and no large one is |
| The command's scenes pass over `Behind`, `Deaf`, `Unicast` and `Multicast` | **Stays:** on a starved machine those are true. The checker judges a false `Behind` |
| Two tests of silence also block copies | As strict. [Other tests](bugs/only-heartbeats-lost.md) lose the heartbeats alone |
| Twelve unit tests went with their mechanisms | The crowd with full holds has simulated tests |
| Both judges accept messages after `unsubscribe` | Stays. It is what keeps a dropped topic from ending in a silent gap |
| A fault is within par if its spell is | Stays. It is a figure, and no verdict |
| "Back on multicast"; the rewritten tests of the rerun; `catch-up`; the forged lease | As strict, and unchanged |
| The figures in performance.md are of runs cut short | **Stays** |
| A run with a lasting fault went on for a second more, in which a backlog could be paid | **Undone:** such a backlog counts in `owed_lost` |

| The checker's or the swarm's excuse | Now | Shown by |
|---|---|---|
| A run that delivers nothing passes | Not proven | `a_run_in_which_nothing_arrives_is_no_pass` |
| Any notice settles a message at an impaired desk | Only if it could not have been saved | `a_desk_that_loses_what_it_had_time_to_fetch_is_no_pass` |
| A path over 0.65 full excuses loss | Only one that the bare load does not fit, also if a fault narrows it for good | `a_healthy_desk_may_lose_only_…`, `a_port_that_is_narrow_for_good_…` |
| A fault with no end excuses a silent tail | Only a desk's own pause, slowness or crash does, or a publisher or name that it hid from the start. A narrow link puts off a notice only by its queue. **How late one is on a link that loses over 5% for good is still not judged** | `a_desk_on_a_slow_port_that_is_never_told_what_it_missed_is_no_pass`, `a_desk_that_is_cut_off_for_good_and_gets_no_open_notice_is_no_pass` |
| A fault at the end of a run excuses every earlier silence and late notice | Only of what was not yet due | `a_fault_at_the_end_excuses_no_silence_…`, `a_fault_at_the_end_excuses_no_late_notice_of_an_earlier_loss` |
| An application that is slow for good is owed no notice | Only while it has work | `an_application_that_is_slow_for_good_…` |
| On a cramped path, any long fault of any desk excuses all loss | Only one whose backlog is there then | `another_desks_fault_excuses_no_loss_…` |
| A life that was never heard of is let off | Only with a notice for `>`, or if faults left no quarter second to hear it in | `an_epoch_may_pass_unseen_only_…` |
| The notice for `>` and `Silent` are not judged | A false one of either is a breach. **A late `Silent` is judged only by the audit** | `a_notice_for_unnamed_topics_…`, `silent_must_have_a_cause` |
| Nothing is owed within 250 ms of `subscribe` | Everything after the call is, but for a watch, which begins with a snapshot | `a_new_subscription_is_owed_everything_…` |
| One loss switches off `false_alarm` | It explains only an alarm while the desk waited for it | `a_loss_explains_only_an_alarm_…` |
| `publish_waited` needs 0.5 s, and no delay fails a run | A healthy desk's freeze of 250 ms is `LATE`, and counts from when the message was due, so it covers a shorter wait. The 0.5 s stays, since a busy machine explains less. The audit allows 100 ms of running time | `a_healthy_desk_that_freezes_is_no_pass` |
| One crash or resubscription excuses all loss | Only what it took before that was due | `a_crash_excuses_no_loss_after_another_fault` |
| A second run with a larger hold excuses the first | Gone. It hid [a bug](bugs/a-hold-under-a-round-trip.md). The run for stability still has a hold of four round trips | `distant_desks_with_the_smallest_hold_lose_nothing` |
| The format has no wildcards, rewinds, streams of several topics, closes or twins | **Stays.** The audit and the protocol's `model` have them | |
| Three of twelve planted bugs were not caught | Two were planted again, and the protocol's scenarios catch both. **The leak was not tried again** | `the_answer_for_an_ended_subscription_…`, `a_life_that_has_missed_its_turn_…` |

| The audit's excuse | Now | Shown by the tampering |
|---|---|---|
| A starved run is kept | Not proven, in any scene, above 20% | `a_starved_run_proves_nothing_in_any_scene` |
| `close_linger` is 500 ms | The default | "close waits", "a close cuts the window short", "Closed waits for the linger", "one that lingers is called gone", "and a lingering one's" |
| Any window of trouble excuses an open notice | Only a window cut off or stopped | `open_notices_may_come_after_a_window_unheard_…` |
| Under 1.5x a healthy desk's delay has no limit | A p99.9 of 250 ms and the queue | "on a link of 1.3x it waits 271 ms" |
| `Undisturbed` is off for a window after any fault | For twice the fault and a second | "a blink excuses a freeze 2 s later" |
| `Repaired` needs 2 s of clear time | 1 s | "one expires with 1.5 s to fetch it in" |
| A hopeless backlog excuses the whole run | Only its own messages. The case `long` has a backlog of 6 s | "a hopeless backlog excuses the loss of a later message" |
| Nothing is owed of a topic or life with under 500 ms of clear time | The notice for `>`, from 200 ms for a life | "a life of 400 ms is never told of", "nor is a topic of 100 ms" |
| No scene has `OverBudget`, NAT, twins with state, Python, Java or over 78 desks, and `make test` does not run it | **Stays** | |
