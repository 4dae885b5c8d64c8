# Runs of the check from outside

Every run of [`outside/`](../outside/README.md) since it joined the project, with `STRICT=1`. All are real processes, on 8 cores of a virtual machine whose other 24 were busy, except where a section says otherwise.
Each scene ran once in each batch, unless it is named twice, so one pass of a narrow scene proves little.

## The rest of the scenes on the new recovery

The 70 scenes that had never met it ran once, and 31 others again, on six cores, on 10218a1d or 962a1d31. By each one's last run, **52 passed, 45 failed and 4 were starved,** with 254 million deliveries.
Both builds are older than several mends. The judge [grew stricter](one-outside-judge.md#closing-the-ten) after the first eighteen runs, which include those of two LANs and members. Those all passed.
No scene had a duplicate message, a wrong message or map, or a silent gap.

| Scene | New recovery | f6e956b, on the same cores | Likely cause |
|---|---|---|---|
| `dealt-narrow-hopeless` | **Healthy desks lost 3,086** | Not run | 48 desks start within a second behind a link with 1.3 times the room. In two of its sister scenes their joins drew up to a feed's worth of catch-up |
| `dealt-narrow-5` | 25,909 lost, and 10.4 s late | None, and 3.4 s | The same. The link dropped 5,414 packets against 220 |
| `dealt-narrow-1`, `-2`, `-6` | Healthy desks 9.0, 0.7 and 9.9 s late | 6.3, 0.4 and 3.0 s | The same |
| `twins` | **Healthy desks lost 46,914** | Not run | A backlog is still unsent at the crash. This run is from before 2c159859 |
| `dealt-unicast` | **Healthy desks lost 825,** which a publisher's fault excuses, and were 1,067 ms late | None, and 210 ms | Desks without multicast fetch too slowly at each new life |
| `over-budget` | p99.9 of 857 and 863 ms | 127 | The same |
| `dealt-tight-crowd-key` | **A healthy desk lost 1,** and one was 4.9 s late | Not run | Not traced |
| `dealt-crowd`, starved | Desks that were cut off lost 3,618 | None, starved too | Catch-up is too slow through random loss: the link dropped nothing |
| `dealt-state` | Maps 4.7 s stale, 5 s after a publisher's pause | One change took 323 ms | The backlog is sent too slowly |
| `dealt-old-screens` | `Silent` and `Back` reach a slow application over 3 s after the publisher returned | Not told, but 383 ms late | They wait in turn among the messages |
| `tight-small-holds`* | Desks that were cut off lost 7,902 and 9,789 | None | f6e956b's link was 1.66 times as wide |
| `tight-cut-in-turn`*, `rack-1.5x-hopeless`*, `rack-beside-sick-desks`* | p99.9 of 307, 690 and 1,554 ms. In the last, two desks that were cut off lost 9,002 | 95 ms, a pass, and 26 ms. The slow desk lost 33,210 needlessly | Catch-up overfills the link |
| `fits-narrow`* | A `publish` took 1,089 ms | A pass | Perhaps the wait for its own link, which f6e956b never makes |

\* These size their link by the build's own traffic, so the two builds need not have had the same.

**Both medleys collapsed with every core full,** and healthy desks lost 328,000 and 888,000 messages. They need more cores to prove anything. One example of each breach that is not of time was traced:

- A notice for `>` came twice in one poll, after nine new subscriptions. The promises allow that, and the audit's rule does not.
- A desk that began 48 ms after a crash got that life's notice for `>`.
- `>` was `Current` for 57 and 10 ms as a desk came back from ten deaf seconds, with topics still unnamed. The judge, once mended for twins, keeps 10 of that run's 1,105 breaches.
- `named-only` there, and `order` in `dealt-unicast`, were the judge's faults. One `starts-early` was not traced.

**Six new probes** ran on 10218a1d, on busy cores. Four passed.
`waits-for-its-link` failed twice: 50 MB were accepted in 8.7 and 5.5 s, where the link needs 11.5, so far more than 4 MiB waited. Nothing was lost.
`copies-keep-to-the-budget` failed twice, and on f6e956b, since it wrongly took two copies of 0.56 MB a second to fit in 1 MB. It now demands one, and was not run again. Nor were the older probes.

| Build | Verdict | Scenes, with the rules broken and a healthy desk's p99.9 in ms |
|---|---|---|
| 10218a1d | Pass, 34 | lan-a-fails-desks, lan-b-fails-desks, lans-need-no-repair, lans-both-fail, lans-state, lans-fail-in-turn, members-fail-in-turn, members-state, members-all-fail, members-on-two-lans, tight-short-queue, fits-busy, selftest-state, successor-as-multicast-fails, successor-elsewhere, born-as-cut-ends, polls-after-a-cut, small-holds-full-ports, lone-life-in-cut, sleepers, sleepers-miss-no-life, late-hellos, first-notices, rack-1.3x-deep-hopeless, rack-1.5x-slow-desk, rack-2x-bad-port, selftest-lans, selftest-members, selftest-members-state, selftest, selftest-clean, selftest-ends, close-in-cut, crash-loops |
| 10218a1d | Fail, 22 | **tight-multicast-lost**: healthy-late, healthy-p99.9 (392); **tight-cut-in-turn**: healthy-late, healthy-p99.9 (307), slow-recovery; **tight-crash-loop**: healthy-late, healthy-p99.9 (227), join-late; **tight-small-holds**: end-untold, healthy-p99.9 (86), needless-loss, slow-recovery; **fits-narrow**: publisher-waited; **long-pause-busy**: healthy-late, healthy-p99.9 (2034); **dealt-unicast**: healthy-late, healthy-p99.9 (460), order, poll-late, slow-recovery, unrepaired; **dealt-state**: fresh-untold, healthy-late, screen-stale, state-late; **dealt-old-screens**: silent-false; **over-budget**: healthy-late, healthy-p99.9 (857), join-late; **smallest-hold**: healthy-p99.9 (175); **start-beside-a-tunnel**: healthy-p99.9 (50); **cuts-on-copies**: back-late; **dealt-medley**: current-untold, end-untold, ends-late, healthy-late, healthy-lost, healthy-p99.9 (7161), join-late, named-only, needless-loss, note:behind-unnamed-in-fault, poll-late, silent-untold, slow-recovery, stall, starts-early, unexercised, unrepaired; **rack-1.5x-hopeless**: healthy-late, healthy-p99.9 (690); **rack-2x-hopeless**: poll-late; **rack-1.7x-big-crowd**: healthy-p99.9 (56), poll-late, slow-recovery; **rack-beside-sick-desks**: healthy-late, healthy-p99.9 (1554), needless-loss, poll-late, slow-recovery; **dealt-medley-key**: current-untold, deaf-untold, end-untold, ends-late, healthy-late, healthy-lost, healthy-p99.9 (6724), join-late, needless-loss, note:behind-unnamed-in-fault, order, poll-late, publisher-waited, recording-believed, silent-false, silent-untold, slow-recovery, stall, unexercised, unrepaired; **twins**: healthy-late, healthy-lost, healthy-p99.9 (55), slow-recovery; **past-the-window**: healthy-p99.9 (88); **churn-faults**: ends-late, healthy-late, healthy-p99.9 (332), join-late, slow-recovery |
| 10218a1d | Starved, 4 | **dealt-crowd**: end-untold, healthy-late, healthy-p99.9 (780), join-late, needless-loss, poll-late, slow-recovery, unrepaired; **deaf-rack**: healthy-p99.9 (166), needless-loss, slow-recovery; **dealt-tight-crowd**: age-old, current-untold, end-untold, healthy-late, healthy-p99.9 (1403), join-late, needless-loss, poll-hung, poll-late, publisher-waited, silent-false, slow-recovery, stall, unexercised, unrepaired; **dealt-catch-up**: healthy-late, healthy-p99.9 (178), join-late, slow-recovery |
| 962a1d31 | Pass, 18 | dealt-narrow-uplink, dealt-narrow-tight, dealt-narrow-roomy, dealt-narrow-stop, control, desk-faults, all-pubs-away, heartbeats-lost, multicast-fails, restart-in-cut, lives-in-cut, shared-hosts, tunnel, log-full, log-blocked, key-rotation, busy-control, narrow-2x-rewind |
| 962a1d31 | Fail, 25 | **over-budget**: healthy-late, healthy-p99.9 (863), join-late; **tight-small-holds**: end-untold, healthy-p99.9 (95), needless-loss, slow-recovery; **dealt-unicast-key**: healthy-late, healthy-p99.9 (699), needless-loss, slow-recovery, unrepaired; **dealt-old-screens-key**: silent-false; **dealt-narrow-long**: healthy-p99.9 (171); **dealt-narrow-1**: end-untold, healthy-late, healthy-p99.9 (8946), join-late, poll-late, silent-false, slow-recovery; **dealt-narrow-2**: healthy-late, healthy-p99.9 (667), join-late, poll-late, slow-recovery; **dealt-narrow-3**: healthy-late, healthy-p99.9 (501), join-late, slow-recovery; **dealt-narrow-4**: healthy-late, healthy-p99.9 (1154), join-late, slow-recovery; **dealt-narrow-5**: end-untold, join-late, needless-loss, poll-late, slow-recovery; **dealt-narrow-6**: healthy-late, healthy-p99.9 (2443), join-late, poll-late; **dealt-narrow-7**: healthy-p99.9 (97), join-late; **dealt-narrow-hopeless**: healthy-late, healthy-lost, healthy-p99.9 (10072), join-late, poll-late, slow-recovery, stall; **dealt-state-key**: fresh-untold, healthy-late, publisher-waited, screen-stale, state-late; **dealt-crowd-key**: end-untold, healthy-late, healthy-p99.9 (1565), join-late, needless-loss, poll-late, slow-recovery, unrepaired; **dealt-catch-up-key**: end-untold, healthy-late, healthy-p99.9 (146), join-late, silent-false, slow-recovery; **dealt-tight-crowd-key**: healthy-late, healthy-lost, healthy-p99.9 (2136), join-late, needless-loss, slow-recovery, unrepaired; **desk-faults-key**: healthy-p99.9 (52); **churn**: healthy-late, healthy-p99.9 (378), join-late; **crowd-start**: healthy-late, healthy-p99.9 (307), join-late, slow-recovery; **rack-1.3x-one-cut**: healthy-p99.9 (98); **narrow-1.5x-hopeless**: poll-late; **pub-faults**: healthy-p99.9 (205); **bad-port**: healthy-late, healthy-p99.9 (190); **naks-outages**: nak-implosion |
| f6e956b | Pass, 2 | fits-narrow, rack-1.5x-hopeless |
| f6e956b | Fail, 11 | **dealt-unicast**: end-untold, healthy-p99.9 (119), slow-recovery, unrepaired; **dealt-state**: healthy-late; **tight-small-holds**: healthy-p99.9 (69); **tight-cut-in-turn**: healthy-p99.9 (95); **rack-beside-sick-desks**: needless-loss; **dealt-narrow-1**: healthy-late, healthy-p99.9 (6313), join-late, slow-recovery; **dealt-narrow-5**: join-late, slow-recovery; **dealt-narrow-6**: healthy-late, healthy-p99.9 (1262), join-late; **dealt-narrow-2**: healthy-late, healthy-p99.9 (379), join-late, slow-recovery; **over-budget**: healthy-p99.9 (127); **dealt-old-screens**: blackout-untold, healthy-late, healthy-p99.9 (237), slow-recovery, unexercised |
| f6e956b | Starved, 1 | **dealt-crowd**: end-untold, healthy-p99.9 (92), join-late, poll-late, slow-recovery |
| 486039df | Pass, 1 | born-as-cut-ends |

## The last check, on 3d5edff0

This has two LANs and feeds with members, on the old recovery. All 88 scenes ran once, two at a time on six cores each: **70 passed, 15 failed and 3 were starved.** No scene tries members.
No scene had a duplicate, a wrong message or map, or a silent gap. Healthy desks lost messages, with notices, only where a publisher was cut off for over its window (53,322) or changed its address (61).

| Scenes | Broke |
|---|---|
| `long-pause-busy` (1,852), `tight-multicast-lost` (242), `cuts-on-copies` (230, and a late `Back`) | A healthy desk's p99.9, given in ms, and its longest wait |
| `over-budget` (119), `tight-crash-loop` (97), `bad-port` (91), `small-holds-full-ports` (76), `tight-cut-in-turn` (71), `tight-small-holds` (70), `desk-faults-key` (68), `churn` (67), `narrow-1.5x-hopeless` (66), `past-the-window` (58) | That p99.9 |
| `narrow-1.5x-hopeless`, `rack-1.5x-hopeless` | `poll-late`, by 168 and 106 ms. Both passed in the check before. It was not traced |
| `naks-outages` | 10.2 NAKs for each outage |
| `crowd-start`, `churn-faults`, `deaf-rack` | Starved |

**Three probes of 24 failed, and two of them found a new silent loss.** Python's list had gained a reflected addition written in Python, so a `KeyboardInterrupt` inside `kept += poll()` dropped the whole batch:
518 messages of 20,000. That method is native now, and both probes then passed three runs of three. The third, `dead-epochs`, took 8.4% of a core, and has been near its limit before.

Two mends of the core came later, 158e27ca and 1ee79be0. With them and the mend of Python, nine scenes of restarts, subscriptions and languages ran again, and passed.

## The check on 15825c6e and ad094471

All 84 scenes ran once, 59 on 15825c6e (B) and 25 on ad094471 (C), which differs in how a backlog's memory is freed: **66 passed, 16 failed and 2 were starved,** with 194 million deliveries. All 24 probes passed on C.
Of the 82 older scenes 64 passed, where 61 had, under rules that are now stricter. Fourteen failed for delay at healthy desks, and two for too many requests.
No run had a duplicate, a wrong message or map, a silent gap inside a stream, a stall past the window, or a loss notice without one of the checker's excuses. Healthy desks lost only 52,906 messages in `pubs-past-the-window`, with notices, where a publisher is cut off for longer than its window.
Up to four scenes ran side by side, one on 6 cores and the others on 8, and builds and tests ran on other cores for part of the time. Both starved runs fell within a build. No later commit was run.

| Scene | Broke | Figures. Pairs are a healthy desk's longest wait and p99.9 in ms, against limits of 250 and 50. *New* ones passed in the check before |
|---|---|---|
| `long-pause-busy` | P12 | 2,587 and 1,558, where it had 3,632 and 2,233 |
| `over-budget` | P12, P39 | 737 and 321, at the start. Three more runs had a p99.9 of 116 to 154, as f6e956b has |
| `churn-faults` | P3, P6, P12 | 532 and 347, after a publisher's pause. Nothing came that was not asked for |
| `naks-outages` | P9 | 9.9 NAKs and 6.6 fetches for each outage, where 10 in all are allowed |
| `naks-shared`, new | P9 | 0.2 NAKs and 10.9 fetches for each loss. Three more runs stayed within the limit, as did three of f6e956b. **The fetches in these two rows were not traced,** and f6e956b showed none in either |
| `start-beside-a-tunnel`, new | P6 | 155 and 104. It then failed one run of three, and f6e956b two of three, so it is no regression |
| `cuts-on-copies` | P6, P39, P50 | 223 and 172 |
| `crowd-start`, `deaf-rack` | P6, P12 | 185 and 116, and 80 and 65, with noise of 70 and 84 |
| `desk-faults-key`, `past-the-window`, `bad-port` | P6, P10, P11, P50 | 122 and 82, 155 and 66, and 114 and 71 |
| `tight-crash-loop`, `tight-small-holds`, `small-holds-full-ports`, `rack-1.7x-big-crowd` | P6 | 206 and 82, 136 and 58, 147 and 70, and 152 and 70 |
| `tight-multicast-lost` | Nothing shown | **Starved,** with noise of 241: 597 and 482, and `poll-late`. It failed in the check before |
| `rack-2x-hopeless` | Nothing shown | **Starved,** with noise of 147: `poll-late`. It then passed three times, as did f6e956b |

`lone-life-in-cut` now passes, but the limit `life-unseen` still covers 2,050 messages at 3 desks that were cut off for the whole life. `desk-faults`, `restart-in-cut`, `narrow-1.5x-join`, `narrow-1.5x-hopeless` and `tight-cut-in-turn` had failed, and passed.
The probe `dead-epochs` passed narrowly, at 4.9% of a core against 5.9, and failed on b32e1e1b with 13%.

These verdicts are of these runs alone. [The known issues](../docs/known-issues.md) break more.

| Verdict | Promises |
|---|---|
| **Broken,** by delay | P3, P6, P11, P12, P39, and P10 and P50 as far as they include the others. No repair storm showed. P3 and P12 were also broken **by loss,** with notices, in two runs of earlier commits, below |
| **Broken** otherwise | P9 (too many requests) |
| Held but for the limit `life-unseen` | P2, P7 |
| Held | P1, P4, P5, P8, P13 to P15, P17 to P26, P28 to P30, P32 to P38, P40, P43 to P48, P56, P60, P61, P63. P54 too, but in the two starved runs |
| Held in the part that was tried | P27, P31 (with one notice allowed), P41, P42, P49, P51 to P53, P55, P57, P58, P62, P64 to P67 |
| Not checked | P16, P59 |

### Two regressions that it found

`languages` failed on b32e1e1b, twice, and passed in its two runs after both were mended.

- **Two Python desks never caught up** after a cut and a pause, and one was never told of a life. A poll that a signal's handler interrupted gave its batch back, and the next made all of it anew. Since a batch is now all that waits, that took longer than the signals' period, for ever. A retry now returns the batch that was made.
- **A Java age was 0.11 ms too young.** Python and Java had come to read their clock after the ages and not before, so any delay between the two made messages seem younger. No test but this rule holds the order.

### What changed in the rules

**Stricter.** An application that sleeps or is slow no longer excuses an unseen life, a crash's tail, a missing `Behind`, or the loss of what it had got to in time. `poll-late`, `dawdling-costs` and `format-false` are new, and so are two scenes. On f6e956b `sleepers` fails, with 11.9 times the traffic, and on C that is 1.0.
`unasked` and two rules of `streams-keep-their-order` had been tightened by others. The probe `state-rules` demanded a live value from two publishers that differ, which was the bug. It now demands a dispute, and a live value when they agree or one is alone. **Nobody else has yet read these changes.**

**Looser,** all by others. `recording-believed` allows one notice for `>`, and P57 no longer says that no wall clock is read. The audit judges a bus with a key as one without, and allows a repeated notice for `>` after any subscription, where the documents allow it only for one that could match, until there is a successor.
`lineside-check` allows a break between two subscriptions, in its rules on gaps and on freshness.

### Every other run

On b32e1e1b, on 6 cores beside a load of 65 to 100, `selftest`, `sleepers`, `sleepers-miss-no-life`, `lone-life-in-cut`, `recording`, `state-faults`, `fits-narrow`, `smallest-hold`, `seldom-polls`, `desk-moves` and 23 probes passed.
`lives-in-cut`, `crash-loops`, `publisher-moves` and `log-blocked` failed with a p99.9 of 51 to 74, `many-restarts` with 119 and `poll-late`, `multicast-fails` with 317, and `churn-faults` as above. The second run of `languages` also had a p99.9 of 62, and the first `poll-late`.
**In `past-the-window` two desks lost 113 messages without an excuse,** with notices: the example still had 1.7 s of its window when its cut ended. Noise was 67. Two later runs did not show it, nor one of f6e956b.

On a234956e (A), **one healthy desk lost 4 messages in `twins`,** with notices. The example was published 6 ms before its publisher was stopped, and was called gone when the successor began, though the elder came back.
That fits the limit of promise 5 on an epoch that is taken for dead, and [was later reproduced](what-a-desk-cannot-know.md), as was the loss in `past-the-window`. Three later runs passed, as did three of f6e956b.

These passed their one run on A: `languages`, `pubs-past-the-window`, `polls-after-a-cut`, `fits-busy`, `first-notices`, `close-in-cut`, `peers-cut`, `cuts-on-copies`, `tunnel`, `shared-hosts`, `state-close`, `state-twins`, `state-screen`, `heartbeats-lost`, `dead-publisher`, `narrow-1.5x-slow-desk`, `late-hellos`, `key-rotation`, `selftest-ends`. The table has the rest, in order, with the longest wait and p99.9. A failure with no rule named broke `healthy-p99.9` alone.

| Scene | Runs beside the first on B or C |
|---|---|
| `past-the-window` | A **starved** 184/99, noise 106; f6e956b **failed** 108/60, noise 21 |
| `twins` | A **failed** (healthy-lost, healthy-p99.9) 95/62, noise 92; f6e956b passed 60/39, noise 37; f6e956b passed 32/27, noise 30; f6e956b passed 67/40, noise 48; C passed 36/11, noise 29; C passed 23/8, noise 34 |
| `tight-small-holds` | A **failed** 192/66, noise 60 |
| `small-holds-full-ports` | A **failed** 111/78, noise 65 |
| `long-pause-busy` | A **failed** (end-untold, healthy-late, healthy-p99.9) 2590/2590, noise 35 |
| `busy-all-pause` | A **failed** (slow-recovery), noise 80; f6e956b passed, noise 43; A passed, noise 25; f6e956b passed, noise 26; A passed, noise 44; f6e956b passed, noise 38; A passed, noise 35 |
| `narrow-1.5x-hopeless` | A **failed** (poll-late) 20/15, noise 40 |
| `rack-1.3x-one-cut` | A **failed** 244/137, noise 46 |
| `many-restarts` | f6e956b passed 14/10, noise 10; A **failed** 72/52, noise 19 |
| `multicast-fails` | f6e956b passed 28/14, noise 24; A passed 27/8, noise 30 |
| `naks-shared` | B **starved** 86/84, noise 171; f6e956b **failed** 81/77, noise 71; B passed 9/7, noise 5; f6e956b passed 9/6, noise 4; B passed 7/5, noise 4; f6e956b passed 8/6, noise 3 |
| `naks-outages` | f6e956b **starved** (healthy-p99.9, nak-implosion) 77/74, noise 150 |
| `rack-2x-hopeless` | C passed 14/12, noise 20; f6e956b passed 18/12, noise 25; C passed 33/27, noise 33; f6e956b passed 29/18, noise 36; C passed 18/12, noise 30; f6e956b passed 17/11, noise 22 |
| `start-beside-a-tunnel` | C passed 15/9, noise 11; f6e956b **failed** 126/71, noise 11; C **failed** 107/74, noise 15; f6e956b **failed** 86/65, noise 11; C passed 6/3, noise 5; f6e956b passed 8/3, noise 7 |
| `over-budget` | f6e956b **failed** 137/116, noise 7; C **failed** 140/116, noise 19; f6e956b **failed** 147/127, noise 14; C **failed** 150/125, noise 5; f6e956b **starved** (healthy-late, healthy-p99.9) 266/216, noise 147; C **failed** 176/154, noise 3 |

The first runs on C were of `tight-crash-loop`, `tight-small-holds`, `rack-1.3x-deep-hopeless`, `fits-narrow`, `successor-as-multicast-fails`, `rack-1.7x-big-crowd`, `successor-elsewhere`, `born-as-cut-ends`, `polls-after-a-cut`, `small-holds-full-ports`, `smallest-hold`, `rack-1.5x-slow-desk`, `start-beside-a-tunnel`, `lone-life-in-cut`, `sleepers`, `rack-2x-bad-port`, `sleepers-miss-no-life`, `late-hellos`, `cuts-on-copies`, `first-notices`, `fits-busy`, `long-pause-busy`, `over-budget`, `rack-beside-sick-desks`, `deaf-rack`.

## The whole check on a2835e8

All 82 scenes ran once on the final code: **61 passed, 20 failed and 1 was starved,** with 189 million deliveries. Of the 24 probes 23 passed, and `dead-epochs` failed as before, with 12% of a core. None was run again.
No run had a duplicate, a wrong message or map, a silent gap inside a stream, a stall past the window, or a loss notice without one of the checker's excuses. **In one scene messages were missed with no notice,** as before.
Healthy desks lost, with notices, only what a publisher could not send: 54,179 in `pubs-past-the-window`, where it is away for longer than its window, and 61 in `publisher-moves`, where it is killed after its address has changed.
Three scenes ran side by side, on 8 cores each, and the machine was otherwise idle. The host took up to 5% of the cores in 72 scenes, and up to a tenth in the rest. *Steal* gives that where it was over 5%.

| Scene | Broke | Figures. Pairs are a healthy desk's longest wait and p99.9 in ms, against limits of 250 and 50. *New* ones passed when they last ran, and no other did |
|---|---|---|
| `lone-life-in-cut` | P2, P7 | As before, **2,437 messages at 3 desks were never told.** Another 2,050 fell under the limit `life-unseen` |
| `long-pause-busy` | P12 | 3,632 and 2,233, after a publisher's pause of 8 s |
| `churn-faults` | P3, P6, P12, P21 | 499 and 266, after a publisher's pause. Desks with a fault were up to 533 ms late after their excuse, and new subscriptions 428. The limit `joined` showed, for 10,909 messages |
| `tight-multicast-lost` | P6, P39 | 443 and 282, with steal of 6% |
| `narrow-1.5x-join` | P6, P12 | 334 and 91 |
| `naks-outages` | P9 | 12.8 NAKs for each outage, where 10 are allowed. Noise was only 11 |
| `cuts-on-copies`, `over-budget` | P6, P12, P39 | 208 and 128, and 142 and 125. The second had steal of 9% |
| `desk-faults` (new), `desk-faults-key` | P6, P11, P50 | 181 and 101, and 99 and 61, both with steal of 10% |
| `tight-cut-in-turn` (new), `tight-crash-loop` | P6 | 183 and 69, and 170 and 71, both with steal of 6% |
| `narrow-1.5x-hopeless`, new | P6 | 130 and 69. A join waited 50 ms for the kernel's lock on network changes |
| `tight-small-holds`, `small-holds-full-ports` | P6 | 177 and 91, and 131 and 86 |
| `bad-port`, `past-the-window` | P6, P10, P11 | 116 and 81, and 155 and 72 |
| `crowd-start` | P6, P12 | 137 and 82, with noise of 64 |
| `restart-in-cut`, `rack-1.7x-big-crowd` | P6 | 112 and 77, and 85 and 50.4, each at one desk |
| `deaf-rack` | Nothing shown | **Starved,** with noise of 180: 132 and 73 |

None of the three new failures was traced. `first-notices` passed, with the limit `joined` for 3,698 messages.
`twins`, `shared-hosts`, `naks-shared`, `narrow-1.5x-slow-desk`, `narrow-2x-rewind`, `tight-short-queue` and `start-beside-a-tunnel` had failed when they last ran, and passed. `fits-narrow` passed too.
Healthy desks had lost messages in one run each of that and of `twins`, so one pass does not show that they no longer can.

**Of the 59 promises 25 are broken:** 11 in these runs, and 14 more by the [known issues](../docs/known-issues.md), which no scene showed. Of the rest 26 held, 6 held in part, and 2 were not checked.

| Verdict | Promises |
|---|---|
| **Broken in these runs,** with messages untold | P2, P7 |
| **Broken in these runs,** by delay | P3, P6, P11, P12, P39, and P10 and P50 as far as they include the others. No repair storm showed. In known issues P3, P6, P12 and P39 are also broken **by loss,** with notices |
| **Broken in these runs** otherwise | P9 (too many NAKs), P21 (the limit `joined`) |
| **Broken by known issues** alone | P4, P19, P20, P22, P25, P26, P36, P37, P42, P46, P47, P54, P57, P58, as below |
| Held in these runs | P1, P5, P8, P13 to P15, P17, P18, P23, P24, P28 to P35, P38, P40, P43 to P45, P48, P49, P56 |
| Held in the part that was tried | P27 (hold and window), P41 (no desk was left out), P51 (a wrong key, a recording and spoilt datagrams), P52 (not bystanders), P53 (not versions), P55 (threads and the descriptor). The known issues on security come close to P41 and P51 |
| Not checked | P16 and P59. On cfd3108 they held in part, as the next section says |

| Promise | The known issue that breaks it |
|---|---|
| P4, P25 | Behind a deep queue [a loss notice is late](bugs/late-notice-behind-a-deep-queue.md), so a gap holds its stream for over the window and half a second |
| P19 | After a desk's machine is frozen, [a publisher is joined late](bugs/frozen-machine-joins-late.md). A new desk can get [a notice of which it was owed nothing](bugs/a-witness-crashes-before-it-says-when.md) |
| P20 | A slow desk's rewind [reached 0.45 s too far](bugs/small-worlds-that-were-not-traced.md) |
| P22 | A rewind's notice can [name messages that were delivered](bugs/overtaken-names-too-much.md) |
| P26 | Beside a paused desk, one that its switch has forgotten can [lack multicast until the next query](bugs/forgotten-beside-a-paused-desk.md) |
| P36 | In C a message can [grow old within a batch](bugs/slow-messages-pass-for-frames.md) with no `Behind`. On starved cores [`Behind` was late](bugs/behind-comes-late-on-starved-cores.md) |
| P37 | A topic can [stay `Behind`](bugs/an-empty-successor-leaves-a-topic-behind.md) after its cause has gone, or [for a recording](bugs/a-recording-greys-a-screen.md) |
| P42 | Desks lose messages when publishers [start together across routers](bugs/busy-routed-publishers-start-together.md), and when several [search for their MTU](bugs/size-probes-flood-a-link.md) behind a narrow link |
| P46 | With a key, a watch can [stay complete without a publisher](bugs/a-watch-ignores-a-nameless-life.md) that crashed |
| P47 | By delay: a late desk waits 31 s [for a large state](bugs/later-desks-wait-for-old-snapshots.md), or 21 s [for 32,000 topics](bugs/many-topics-never-current.md) |
| P54 | `poll` can [return 250 ms after its timeout](bugs/a-sleep-outlasts-the-socket.md) |
| P57 | [The wall clock is read](bugs/the-wall-clock-is-read.md), and with a stock socket buffer [a desk can lose messages](bugs/many-topics-never-current.md) |
| P58 | `doctor` and `ls` can [blame a path for a crash](bugs/doctor-blames-a-firewall-for-a-crash.md), and a replay can [leave a standby stale](bugs/replay-stalls-a-standby-with-a-plain-topic.md) |

## The rest of the check, on cfd3108

The 19 scenes that the check on c8d2af5 had not reached ran once, and five others: **14 passed, 9 failed and 1 was starved.** The runs had 77 million deliveries, with no duplicate, wrong message or map, silent gap inside a stream, or stall past the window.
**Healthy desks lost messages without an excuse in one run.** The other cores were very busy, and the host took up to a tenth of these when that was measured.

| Scene | Broke | Figures. Pairs are a healthy desk's longest wait and p99.9 in ms. *New* ones passed when they last ran |
|---|---|---|
| `twins`, new | P3, P12 | **All 23 healthy desks lost messages, 11,804 in all,** with notices. See below. 151 and 93 |
| `churn-faults` | P6, P12 | 498 and 312. A publisher took 2.7 s to make up for a pause of 1 s. The limit `joined` showed |
| `naks-outages` | P9 | 14.8 NAKs for each outage, where 10 are allowed. Noise was 65 |
| `shared-hosts`, new | P6, P14 | 168 and 108, with noise of 61 |
| `narrow-1.5x-join`, `naks-shared`, `bad-port`, `narrow-1.5x-slow-desk` | P6, P10 to P12 | A p99.9 of 101, 99 (with noise of 83), 76 and 71. No wait was over 148 |
| `many-restarts` | Nine rules on time | 737 and 437, and a false `Silent` and `Deaf`. Nothing was lost. Another program held the kernel's lock on network changes, for which joins wait, and the crashes took until 25 s where 10 are allowed. For that reason it ran once more, and passed |
| `crowd-start` | Nothing shown | **Starved,** with noise of 165: 131 and 76 |

These passed: `selftest-state`, `selftest-ends`, `all-pubs-away`, `twin-killed`, `heartbeats-lost`, `busy-control`, `narrow-control`, `rack-control`, `*-1.3x-one-cut`, `narrow-3x-hopeless`, `rack-1.5x-hopeless`, and `multicast-fails` and `tunnel`, which had failed.
In a trial of three scenes side by side, so did `born-as-cut-ends`, `successor-elsewhere` and `selftest-state`, and the probes `python-state-loses-nothing`, `python-closes` and `java-closes`.

**`twins`, traced in its records.** The elder is stopped for 2.5 s, and crashes 2.5 s after that. [Its backlog](bugs/a-pause-swamps-a-minority.md) went out at a steady 1.7 times the feed, so desks were still 0.7 s behind at the crash, and lost that much. Why the speed did not rise was not shown.
Of those messages 161 were called expired. Those that were looked at were small holes from just before the crash, which reach the window's end a second before a twin's open notice comes. The 3 on c8d2af5 were probably the same, but their records are gone.
The rule `current-untold` broke too, wrongly: it leaves out a twin that has come back, and that one was behind.

| P16 and P59 | Result |
|---|---|
| `sim workloads/peak.toml --duration 4` | Simulated at full size, for less than a window: 1,827 million deliveries, none lost. **Each of the eight figures in performance.md came again exactly** |
| `run workloads/one-full-desk.toml --net multicast --pin-desks` | Real, once: 423,000 messages a second, none lost, on 0.45 of a core and 11.6 MiB, where the old figures are 0.39 and 11 |

The real runs of `peak` and the shootout need over 20 cores, and were not tried.

## Most of the check, on c8d2af5 and a47d0b2

Time ran out after 63 of the 82 scenes. On c8d2af5 (B) 48 ran: **34 passed, 12 failed and 2 were starved.** On a47d0b2 (A), just before the skip to the present was undone, 26 ran, and 15 of those only there: 8 passed, 6 failed and 1 was starved.
Of the 24 probes 23 passed on B, and `dead-epochs` failed, with 17% of a core. The runs had 140 million deliveries, with no duplicate, wrong message or map, silent gap inside a stream, or stall past the window.
**Healthy desks lost messages without an excuse in one run.** The other cores were very busy. Every run that was not a pass is below, and a repeat that passed does not undo a failure.

| Scene | Broke | Each run. Pairs are a healthy desk's longest wait and p99.9 in ms. *New* ones passed on ec06b6e |
|---|---|---|
| `fits-narrow`, new | P3, P12 | **All 12 healthy desks lost messages, 122,580 in all,** with notices (B). The link dropped three times as much as usual, and the backlog went out more slowly. To place it, it ran twice more on B and twice on A, and passed each time, so no change is shown to be the cause |
| `lone-life-in-cut` | P2, P7 | As before, 2,437 messages at 3 desks were never told (A, B) |
| `long-pause-busy` | P12 | 3,674 and 2,327 (B) |
| `multicast-fails`, new | P6, P39 | 530 and 510, and desks that had lost multicast were up to 1.3 s late (B) |
| `tunnel` | P6, P39 | A pass (A); 287 and 233, and desks behind it were 747 ms late (B) |
| `churn-faults` | P6, P12 | After a publisher's pause: 583 and 385 (A); 431 and 260 (B) |
| `tight-multicast-lost` | P6 | 308 and 213 (B) |
| `lives-in-cut`, `restart-in-cut`, both new | P6 | 206 and 181, and 138 and 68 (A). On B the first passed, and the second was starved |
| `narrow-2x-rewind` (new), `past-the-window`, `cuts-on-copies`, `desk-faults-key`, `tight-small-holds` | P6, P11 | A p99.9 of 90, 66, 65, 60 and 59 (B). The last had 60 on A. No wait was over 149 |
| `over-budget`, `small-holds-full-ports`, `tight-crash-loop`, `tight-short-queue`, `rack-1.7x-big-crowd`, `start-beside-a-tunnel` (new) | P6, P12, P39 | A p99.9 of 121, 70, 70, 69, 61 and 52 (A). No wait was over 184 |
| `crowd-start` (B), `deaf-rack` (A) | Nothing shown | **Starved,** with noise of 104 and 294 |

`twins` passed, but healthy desks had 3 messages expire, which the checker excuses and which was not traced. `busy-all-pause` and `close-in-cut` had failed, and passed.
**Not run:** `selftest-state`, `selftest-ends`, `shared-hosts`, `all-pubs-away`, `twin-killed`, `many-restarts`, `heartbeats-lost`, `naks-*`, `busy-control`, `narrow-control`, `rack-control`, `bad-port`, `*-1.3x-one-cut`, `narrow-1.5x-join`, `narrow-1.5x-slow-desk`, `narrow-3x-hopeless` and `rack-1.5x-hopeless`. Nor was any later commit.

| Verdict | Promises |
|---|---|
| **Broken,** with messages lost or untold | P2, P3, P7, P12 |
| **Broken,** by delay | P6, P11, P39, and P50 as far as it includes the others |
| **Broken** otherwise | P21 (the limit `joined`) |
| Held in these runs | P1, P4, P5, P8, P13, P15, P17 to P20, P22 to P26, P28 to P38, P40, P43 to P49, P54, P56 |
| Held in the part that was tried | P10 (`rack-2x-bad-port`), P27, P41, P42, P51 to P53, P55, P57, P58 |
| Not checked | P9, which was broken on ec06b6e, and P14, P16 and P59 |

## The whole check on ec06b6e

All 82 scenes ran once: **53 passed, 24 failed and 5 were starved,** with 189 million deliveries. Of the 24 probes 23 passed, and `dead-epochs` failed as before, with 31% of a core.
No run had a duplicate, a wrong message or map, a silent gap inside a stream, a stall past the window, or a loss notice without an excuse. Healthy desks lost only what a publisher could not send.
The other cores were overloaded, and noise was over 50 ms in many of the later scenes.

| Scene | Broke | Figures. Pairs are a healthy desk's longest wait and p99.9 in ms, against limits of 250 and 50. *New* ones passed on 6880574 |
|---|---|---|
| `lone-life-in-cut` | P2, P7 | As before, 2,437 messages at 3 desks were never told |
| `long-pause-busy` | P12, P29 | 4,398 and 2,736, after a pause of 8 s. `Closed` was late |
| `crowd-start` | P6, P12 | One new desk got nothing from one publisher for 2.3 s, and was told `Behind`. Noise was 58 |
| `busy-all-pause` | P3 | Desks were stale for 3.3 s after a pause of 0.5 |
| `tight-short-queue`, `narrow-control`, new | P12 | **With no fault,** 793 and 736 just after the link was narrowed, and 243 and 220 |
| `churn-faults` | P6, P12 | 506 and 246. After a publisher's pause of 1 s, every desk was late for 2.3 s |
| `narrow-1.5x-slow-desk`, `tight-multicast-lost` | P6, P11 | 434 and 364, and 302 and 216 |
| `naks-outages` | P9 | 14.8 NAKs for each outage, where 10 are allowed. Noise was 75 |
| `over-budget`, `tunnel`, `cuts-on-copies` (new) | P6, P12, P39 | 142 and 124, 68 and 64, and 250 and 66 |
| `many-restarts`, `naks-shared`, `close-in-cut`, `narrow-1.5x-crowd-cut`, all new | P6, P12 | A p99.9 of 99, 80, 67 and 63. No wait was over 159 |
| `narrow-1.5x-join`, `desk-faults-key`, `bad-port`, `tight-crash-loop`, `small-holds-full-ports`, `tight-small-holds`, `past-the-window` | P6, P10 to P12 | A p99.9 of 91, 74, 73, 67, 67, 63 and 62. No wait was over 193 |
| `rack-2x-bad-port`, `narrow-1.3x-one-cut`, `deaf-rack`, `rack-1.7x-big-crowd`, `rack-1.5x-hopeless` | Nothing shown | **Starved,** with noise of 108 to 143. The first had 381 and 247, and the others a p99.9 of 90 or less |

`tight-small-holds` lost nothing, but its link was sized for 58 Mbit/s again, so that does not show a mend. `late-hellos`, `narrow-2x-rewind`, `polls-after-a-cut` and `start-beside-a-tunnel` had failed, and passed.
`first-notices` passed, twice, under [a changed rule](changed-tests.md). `selftest` passed again when that rule had been tightened. The limits `joined` and `life-unseen` showed where they had before.

| Verdict | Promises |
|---|---|
| **Broken,** with messages untold | P2, P7 |
| **Broken,** by delay | P3, P6, P11, P12, P29, P39, and P10 and P50 as far as they include the others. No repair storm showed |
| **Broken** otherwise | P9, P21 (the limit `joined`) |
| Held in these runs | P1, P4, P5, P8, P13 to P15, P17 to P20, P22 to P26, P28, P30 to P38, P40, P43 to P49, P54, P56 |
| Held in the part that was tried | P27, P41, P42, P51 to P53, P55, P57, P58 |
| Not checked | P16 and P59 |

**Afterwards,** on 5acc2d5, where busy desks go on reading, `busy-all-pause`, `fits-busy` and `more-pauses` passed. `long-pause-busy` failed, with 3,496 and 2,084.

**`lineside-lab soak --minutes 13` failed,** on ec06b6e. It kept all seven of its promises through 6.2 million deliveries, and lost nothing where there was no fault. But it counted 11 single messages as savable and lost.
The one that it names was scheduled at the planned instant of its publisher's crash, where the judge's excuse ends, though a real kill comes a little later. The others were not traced.
It also called one publisher growing, from 824 to 1,055 KiB at its least. Hot topics move between publishers, which [may do that](real-runs.md#the-soak) in so short a run.

**`lineside-lab networks` failed 6 cases of 15,** on ec06b6e, with a load of 35 to 48 on the machine, which [can starve its routers](routers.md#on-a-starved-machine). In five, desks beyond the routers lost messages, with notices.
`sparse-busy` lost 57,798 of 140,781, and `sparse-beside` 487 of 174,718. **These three had passed on an idle machine:** `sparse-staggered` lost 47,126 of 227,038, `ssm-staggered` 21,073 of as many, and `sparse-together` 3,682 of 140,781.
In `pim-down`, `top` called the far desk behind and not detoured. None was traced or run again.

## The whole check on 6880574

All 82 scenes ran once on one commit: **58 passed, 23 failed and 1 was starved,** with 189 million deliveries. Of the 24 probes 23 passed, and `dead-epochs` failed as before, with 19% of a core.
No run had a duplicate, a wrong message or map, a silent gap inside a stream, or a stall past the window. Healthy desks lost only what a publisher could not send. **Desks with a fault lost messages without an excuse in one scene.**

| Scene | Broke | Figures. Pairs are a healthy desk's longest wait and p99.9 in ms, against limits of 250 and 50. *New* ones passed in the whole check before |
|---|---|---|
| `tight-small-holds` | P3, P6, P29 | **Four desks that were cut off for 3 s never caught up, and lost 7,377,** with notices. They had lost none before, but the link is sized by what it carries, which was then 58 Mbit/s and now 32. 156 and 72 |
| `lone-life-in-cut` | P2, P7 | As before, 2,437 messages at 3 desks were never told |
| `tunnel`, new | P6, P39, P40 | `Unicast` took up to 2.9 s, where it had taken 1.6. One desk was still 3 s behind when its publisher crashed, and so had an open notice for some 2,170 messages. 185 and 115 |
| `late-hellos`, new | P39 | Desks that fell back on copies together were stale for up to 2.7 s, where it had been 0.9 |
| `busy-all-pause`, new | P3 | Desks were stale for 6.4 s after a pause of 0.5, where it had been 2.5. Noise was 78 |
| `first-notices`, new | The rule `order` | A topic that was taken up again had its open notice a second time, [as is now meant](bugs/taken-up-again-with-no-notice.md). The notice was true, and no message was repeated. Three more runs, to trace it, did the same |
| `long-pause-busy` | P12, P29 | 4,753 and 3,052, after a pause of 8 s. `Closed` was late |
| `tight-multicast-lost` | P6 | 462 and 371 |
| `narrow-1.5x-slow-desk`, new | P6, P11 | 417 and 373 |
| `narrow-1.5x-join` | P6, P12 | 316 and 102 |
| `narrow-2x-rewind`, new | P6 | 292 and 243, with noise of 81 |
| `naks-outages` | P9 | 10.8 NAKs for each outage, where 10 are allowed |
| `over-budget` | P12, P39 | 136 and 119, where it had been 1,981 and 551 |
| `bad-port`, `crowd-start`, `rack-1.7x-big-crowd` (new), `polls-after-a-cut`, `start-beside-a-tunnel` | P6, P10 to P12 | A p99.9 of 78, 73, 72, 71 and 70. No wait was over 146 |
| `tight-crash-loop`, `small-holds-full-ports`, `desk-faults-key`, `churn-faults`, `past-the-window` | P6, P11 | A p99.9 of 68, 67, 63, 57 and 55. No wait was over 158 |
| `deaf-rack` | Nothing shown | **Starved,** with noise of 126: 108 and 88, and two desks were 503 ms late after their excuse |

`pub-faults`, `tight-cut-in-turn`, `rack-1.5x-hopeless`, `rack-1.3x-deep-hopeless`, `restart-in-cut` and `crash-loops` had failed, and passed. The limit `joined` showed in `churn-faults` and `first-notices`, and `life-unseen` in `lone-life-in-cut`.
**In this check and all before it, the bridge could send every group to every port for its first 10 s,** which may have changed a verdict either way. [That is mended](changed-tests.md).

| Verdict | Promises |
|---|---|
| **Broken,** with messages lost or untold | P2, P3, P7 |
| **Broken,** by delay | P6, P11, P12, P29, P39, P40, and P10 and P50 as far as they include the others. No repair storm showed |
| **Broken** otherwise | P9, P21 (the limit `joined`) |
| Held in these runs | P1 and P22 (but see `first-notices`), P4, P5, P8, P13 to P15, P17 to P20, P23 to P26, P28, P30 to P38, P43 to P49, P54, P56 |
| Held in the part that was tried | P27, P41, P42, P51 to P53, P55, P57, P58 |
| Not checked | P16 and P59. Nor were the scenes that were written for the check on 346ff44, which broke more |

## Every promise, on 346ff44

Of the 82 scenes 33 ran, once each: **25 passed and 8 failed.** Of the 24 probes `dead-epochs` failed, as before. Scenes and probes that were written for the occasion, and are not in `outside/`, added the faults of known issues, 17 random draws of faults,
and 30 of settings, which all passed. Four runs of the random faults and six of the settings gave no verdict, by mistakes in their plans, and were run again. The scenes had 84 million deliveries, with **no duplicate, wrong message or map, or silent gap inside a stream.**

| Run | Broke | Figures. Pairs are a healthy desk's longest wait and p99.9 in ms |
|---|---|---|
| **New:** 12,000 messages a second, a stock socket buffer, and desks that take all that waits once or twice a second | P3, P6, P12, P25, P57 | With no fault they lost 251,975, and 256,045, with notices. Streams stalled for 12 s. One that came back every 0.3 s lost 11,611, and at 0.2 s none. With a large buffer it passed |
| Such desks with a large buffer, through 13 quick restarts | P3, P7, P25 | Those that poll once a second lost 18,096, and 39,760. One life was only named. Without the restarts it passed |
| A desk that rewinds beside a hopeless crowd | P3, P6 | It was 10 s late, and lost 182, and 249. Without the crowd it passed |
| Probes: answers that take 6 s; one batch a second | P3, P12 | About 190 of 2,000 were lost; 2,827 were, 13.9 s behind |
| `lone-life-in-cut`; a probe of a watch that is cut off over a whole life | P2, P7, P46 | 2,437 messages were never told; the watch was `Synced` with no word of that publisher |
| `long-pause-busy`, `over-budget`, `tight-multicast-lost` | P6, P12, P39 | 3,435 and 2,208; 1,928 and 445; 607 and 514 |
| `crowd-start`, `bad-port`, `past-the-window`, `pub-faults` | P6, P10 to P12 | A p99.9 of 87, 75, 57 and 55 |
| Sixty desks on a lossy link; ports that are nearly full; a site whose publishers were cut off | P6, P12 | No healthy desk lost anything, unlike in the simulator. The first two had a p99.9 of 58 and 71, or were starved |
| Multicast fails during quick restarts | P33 | A lingering life was called `Silent`, twice. Nothing was lost |
| Random faults | P12, P19, P21, P28, P35 | Of 17 draws, six had a rewind into a closed life that named too much: in each one traced, that life could not be asked. In three a living publisher that was away for a second or so got the open notice for `>`, and in one a life that crashed 14 ms before the desk began. One had a rewind 1.2 s late. In one run of eight of one draw, after a link had been down, ages were 484 ms too old for a second, and four messages were newer than their `unsubscribe` |
| Probes: a rewind past 8,000 skips; a recording under a key | P22; P37 | 3,904 delivered messages were named; `>` was `Behind` |
| A count of the library's readings of the wall clock | P57 | It is read at each receive. Steps of up to a second, and readings that jump by days, lost nothing |

**P16 and P59,** checked for the first time. The real runs had 8 cores, where their figures had 32.

| Command | Result |
|---|---|
| `sim workloads/peak.toml --duration 4` | 1,827 million deliveries, none lost. **Each of the eight figures in performance.md came again exactly.** With `--seed 7` none was lost, p99.9 was 2.5 ms and the freeze 235 ms |
| `run workloads/one-full-desk.toml --pin-desks` | 423,000 messages a second, none lost, on 0.38 of a core and 11 MiB, where 0.39 and 11 are given |
| `run workloads/peak.toml --rate-div 10 --desk-div 100 --seed 51251` | **Starved** three times: a desk waited for a core for 75% of the run. Freezes were 1.1 and 2.1 s, and in the third a desk lost 44,084 |
| The same with four desks, at a third of the rate and at all of it | **Starved.** Forty publishers took 3 million a second, and the desks lost 21% and 79%. In the second, 30,920 notices were late |
| The shootout's `latency` and `crowd`, three runs of 3 s | All was delivered, but the old figures did not come again. `latency` had a p99 of 22 ms, and 5.8 at 1% loss, against 0.26 and 0.35. `crowd` had a p99.9 of 38 ms, against 1.84 |

| Verdict | Promises |
|---|---|
| **Broken,** with messages lost or untold | P2, P3, P6, P7, P12, P46, P57 |
| **Broken,** by delay | P4 and P25, P11, P39, and P10 and P50 as far as they include the others. No repair storm showed |
| **Broken** otherwise | P19, P21, P22, P28, P33, P35 (too old, never too young), P37, and P59 for the figures that are marked as old |
| Held in these runs | P1, P5, P8, P9 (9.8 NAKs, and 0.6), P13 to P15, P17, P18, P20, P23, P24, P26, P29 to P32, P34, P36, P38, P40, P41, P43 to P45, P47 to P49, P53, P54, P56 |
| Held in the part that was tried | P16 (simulated, for less than a window), P27 (with thousands of topics a publisher grew by 25 to 38 MiB more than its window), P42 (not routers), P51, P52, P55, P58 (two probes), P59 (simulated) |

So of the brief's five, the first held. The second and fifth fail for a life that is unseen or only named, the third where desks poll seldom or wait behind others, and the fourth in that desks trouble their neighbours. No publisher waited.

## The whole check on da8d4bf and 9367e4a

All 82 scenes ran, 45 first on da8d4bf (A) and 37 on 9367e4a (B). **No commit has had all 82.** Counting the first run of each, **59 passed, 22 failed and 1 was starved.** With two controls and the repeats, that was 101 runs and 222 million deliveries.
No run had a duplicate, a wrong message or map, a silent gap inside a stream, or a stall past the window. **No desk got a loss notice without one of the checker's excuses.** Healthy desks lost only what a publisher could not send: one that was away for longer than its window, or that crashed.
Every scene with a run that was not a pass is below, and a repeat that passed does not undo a failure.

| Scene | Broke | Each run. Pairs are a healthy desk's longest wait and p99.9 in ms, against limits of 250 and 50 |
|---|---|---|
| `churn-faults` | P19, P22, P3, P12 | One notice for a rewind began too early. In the second run none did, but desks were late after a publisher had paused, and the longest wait is a new subscription's: 68 and 32 (A); 1,031 and 173 (B) |
| `naks-outages` | P9 | NAKs for each outage, where 10 are allowed: 20.8 (A); 9.9, passed (A); 8.9, passed (B) |
| `lone-life-in-cut` | P2, P7 | As before, 2,437 messages at 3 desks were never told. 10 and 6 (A) |
| `tight-multicast-lost` | P6, P29 | In the second run `Closed` was late too, and the four desks without multicast lost 55,017 messages. The scene excuses that, but they lost none in the other four runs. 394 and 326 (A); 8,257 and 8,090 (B); 444 and 362 (B); 480 and 378 (B); 682 and 526 (B) |
| `long-pause-busy` | P12, P29 | After a pause of 8 s. In the second run `Closed` was late too. 3,420 and 2,128 (A); 3,654 and 2,359 (B) |
| `more-fits-busy-control` | P12 | After a pause of 6 s. 2,298 and 1,493 (A); 2,460 and 1,573 (B) |
| `over-budget` | P12, P39 | At the start. 1,981 and 551 (A); 1,907 and 454 (B) |
| `crowd-start` | P6, P12 | 1,591 and 603, starved, noise 106 (A); 269 and 83 (B) |
| `pub-faults` | P12 | After a pause of 2 s. 761 and 367 (B); 19 and 8, passed (B); 105 and 60 (B) |
| `narrow-1.5x-join` | P6, P12 | 320 and 169 (A) |
| `tight-cut-in-turn` | P6 | 200 and 65 (A) |
| `rack-1.5x-hopeless` | P6 | 186 and 61 (A) |
| `bad-port` | P6, P10, P11 | 167 and 66 (A) |
| `tight-small-holds` | P6 | 153 and 56 (A) |
| `tight-crash-loop` | P6 | 150 and 65 (A) |
| `start-beside-a-tunnel` | P6 | 104 and 74 (A) |
| `deaf-rack` | P3, P6 | Two desks were 300 ms late after their excuse, and 469. 80 and 64, noise 84 (A); 97 and 68, noise 81 (B) |
| `rack-1.3x-deep-hopeless` | P6 | 92 and 71 (A) |
| `desk-faults-key` | P6 | 84 and 65 (A) |
| `past-the-window` | P6, P11 | 84 and 54 (B) |
| `polls-after-a-cut` | P6 | 77 and 70 (A); 72 and 70 (B) |
| `restart-in-cut` | P6 | 76 and 56 (B) |
| `small-holds-full-ports` | P6 | 75 and 67 (A) |
| `crash-loops` | P6 | 66 and 55, noise 60 (B) |

Of those, `pub-faults`, `past-the-window`, `restart-in-cut`, `crash-loops`, `tight-cut-in-turn`, `rack-1.3x-deep-hopeless`, `rack-1.5x-hopeless` and `start-beside-a-tunnel` **had passed in the check before.** None of them was traced, and nor was the wait of 8 s in `tight-multicast-lost`.
The notice in `churn-faults` led to a bug that showed 3 times of 3 with no fault: a second rewind into a closed life took over the first one's deadline. bfbea17 is meant to mend it, and was not run here. The limit `joined` showed in `churn-faults` and `first-notices`.

| Passed every run on | Scenes |
|---|---|
| A | more-tight-control, rack-1.3x-one-cut, narrow-2x-rewind, busy-all-pause, dead-publisher, smallest-hold, narrow-1.5x-slow-desk, tight-short-queue, narrow-1.5x-hopeless, rack-1.7x-big-crowd, narrow-1.5x-crowd-cut, rack-1.5x-slow-desk, rack-beside-sick-desks, rack-2x-bad-port, narrow-1.3x-one-cut, narrow-3x-hopeless, rack-2x-hopeless, narrow-control, rack-control, busy-control, seldom-polls, late-hellos, selftest, selftest-state, selftest-ends |
| B | control, desk-faults, shared-hosts, all-pubs-away, lives-in-cut, pubs-past-the-window, twins, twin-killed, close-in-cut, unadmitted, many-restarts, log-full, log-blocked, desk-moves, publisher-moves, heartbeats-lost, languages, churn, key-rotation, recording, multicast-fails, peers-cut, tunnel, state-faults, state-twins, state-close, state-screen, naks-shared, successor-as-multicast-fails, successor-elsewhere, born-as-cut-ends, cuts-on-copies, first-notices |
| Both | fits-narrow, fits-busy |

**The probes** ran once, on B, and 23 of 24 passed. `dead-epochs` failed as before, with 18% of a core.

| Verdict | Promises |
|---|---|
| **Broken,** with messages untold | P2 and P7, for a life that crashes within a desk's fault when no other publisher can tell of it |
| **Broken,** by delay | P3, P6, P11, P12, P29, P39, and P10 and P50 as far as they include those above. No repair storm showed |
| **Broken** otherwise | P9, P19 and P22 (one notice that was too wide), P21 (the limit `joined`) |
| Held | P1, P4, P5, P8, P13 to P15, P17, P18, P20, P23 to P26, P28, P30 to P38, P40, P43 to P49, P54, P56 |
| Held in the part that was tried | P27, P41, P42, P51 to P53, P55, P57 and P58, as in the check before |
| Not checked | P16 and P59 |

## The whole check on 42ed025

All 76 scenes ran on 42ed025. Counting the first run of each, **54 passed, 19 failed, 2 were starved and 1 gave no verdict.** With six new scenes, four new controls and the repeats, that was 101 runs and 222 million deliveries.
No run had a duplicate, a wrong message or map, or a silent gap inside a stream. **Healthy desks lost messages in three scenes.** Every run that was not a pass is below, and a repeat that passed does not undo a failure.

| Scene | Broke | Each run. Times are a healthy desk's longest wait and p99.9, against limits of 250 and 50 ms |
|---|---|---|
| `fits-narrow` | P3 | All 12 healthy desks lost messages: 159,028, and 236,748. The same pause with no fits passed |
| `fits-busy` | P3, P25, P29 | Healthy desks lost 366; a pass; 3,175. Streams stalled for 10.8 s |
| `long-pause-busy`, new | P3, P25, P29, P37 | After one pause of 8 s healthy desks lost 43, and 142. Streams stalled for 12 s |
| `more-fits-busy-control`, new | P12, P29, P37 | After one pause of 6 s nothing was lost, but waits grew to 9.7 s, and 9.4 s. In the first run a process also hung, while the machine was stalled |
| `polls-after-a-cut` | P3, P6, P25 | Desks that poll every 0.3 to 1 s lost 34,791, and 32,365. Streams stalled for 14 s. 80 and 70 ms. With prompt polls it passed |
| `lone-life-in-cut`, new | P2, P7 | With a key and no other publisher, 2,437 messages at 3 desks were never told, twice |
| `dead-publisher` | P2 | The slow desk had no open notice 13.4 s after the crash, and 12.7 s |
| `churn-faults` | P19, P12 | 39 notices for rewinds began too early, twice. In the second run a new subscription waited 1.1 s |
| `tight-multicast-lost` | P6 | 729 and 636 ms; 885 and 751 |
| `more-tight-control`, new | P12 | 371 and 321 ms, **with no fault** |
| `over-budget` | P12, P39 | Desks on copies were 1.5 s late at the start |
| `narrow-1.5x-join` | P6, P12 | 568 and 410 ms; 206 and 161 |
| `rack-1.3x-one-cut` | P6 | 357 and 252 ms, with noise of 52; a pass |
| `narrow-2x-rewind` | P6 | 317 and 265 ms |
| `narrow-1.5x-slow-desk` | P6, P11 | 263 and 208 ms |
| `narrow-1.5x-hopeless`, `tight-crash-loop`, `crowd-start` | P6 | 216 and 156 ms, 243 and 108, and 184 and 93 |
| `bad-port`, `tight-small-holds`, `desk-faults-key`, and `small-holds-full-ports`, new | P6 | A p99.9 of 60, 58, 54 and 67 ms |
| `rack-1.7x-big-crowd` | P6 | Starved; then 65 and 55 ms |
| `busy-all-pause` | P3 | Still 1.7 s late when its excuse ran out. Nothing was lost |
| `naks-outages` | P9 | 10.2 NAKs for each outage, where 10 are allowed |
| `deaf-rack`, `late-hellos` | Nothing shown | One was starved, and the other gave `harness-error`, while the machine was stalled. Each then passed |

The new `smallest-hold`, `rack-beside-sick-desks` and `start-beside-a-tunnel` passed. The limit `joined` showed in `churn-faults` and `first-notices`, and `life-unseen` in `lone-life-in-cut`.

**The probes** ran on two shared cores. Of the 14 old ones 12 passed, and of 10 new ones 7.

| Probe | Broke | Each run |
|---|---|---|
| `one-batch-a-frame`, new | P3, P12 | A screen that draws after each batch got one message a frame. [Mended](bugs/one-message-for-each-frame.md): it passed on e0dae19 |
| `slow-answers`, new | P3, P12 | A desk that starts after its publisher lost about 600 messages of 2,000, twice. It passed with a delay of 0.5 s, and when the desk started first |
| `rewind-on-a-shared-stream`, new | P22 | One rewind named 34 messages that had been delivered, twice, and 33 on e0dae19. No topic had been dropped |
| `dead-epochs` | P6 | 17% of a core, and 20% |
| `python-state-loses-nothing` | | It failed 6 times of 6 by [its own fault](changed-tests.md). Mended, it passed 4 of 5: in the other the watcher ran out of time, having skipped nothing, which was not traced. On e0dae19 it passed 5 of 5 |

Two new probes failed as first written. `streams-keep-their-order` slept after each batch, which is how the first bug above was found, and passed 7 times without the sleep. `behind-nat` dropped whole trains of packets as too long, and passed twice with single ones.
In `memory-is-bounded` a desk grew by 7 MiB with a hold of 8, and a publisher's whole process by 111 MiB with a window of 96.

| Verdict | Promises |
|---|---|
| **Broken,** with messages lost or untold | P2, P3, P7, P12 |
| **Broken,** by delay | P4 and P25, P6, P11, P29, P37, P39, and P10 as far as it includes P6. No repair storm showed |
| **Broken** otherwise | P9 (barely), P19 and P22 (notices that are too wide), P21 (the limit `joined`) |
| Held | P1, P5, P8, P13 to P15, P17, P18, P20, P23, P24, P26, P28, P30 to P36, P38, P40, P43 to P50, P54, P56 |
| Held in the part that was tried | P27 (hold and window), P41 (no desk was left out), P42 (not routers), P51, P52 (not bystanders), P53 (not versions), P55 (threads and the descriptor, from Python), P57 (not the wall clock), P58 (two probes) |
| Not checked | P16 and P59. Four simulated seconds of `peak.toml` had not ended after seven minutes on two cores |

## The whole check before it

Batches 19 to 26: of 60 scenes **47 passed, 11 failed and 2 were starved,** counting the first run of each. Of them 37 ran on eaf2266, and the 23 on epochs and mishaps on 78f233c.
Two of the failures have since been mended. No commit has had all 60. No run had a duplicate, a wrong message or map, a gap inside a stream, or a loss at a healthy desk that could have been saved.

| Scene | Broke | Figures. Times are a healthy desk's longest wait and p99.9, against limits of 250 and 50 ms |
|---|---|---|
| `lives-in-cut` | P2, P7 | As before: 9,155 messages at 4 desks were never told |
| `rack-1.5x-slow-desk` | P6, P11 | 695 and 559 ms |
| `narrow-1.5x-join` | P6, P12 | 255 and 138 ms |
| `narrow-1.5x-slow-desk` | P6, P11 | 210 and 156 ms |
| `rack-1.7x-big-crowd` | P6 | 70 and 54 ms, with noise of 59 |
| `desk-faults`, `desk-faults-key` | P6 | 138 and 57 ms, and 139 and 68, with noise of 58 and 63. A build was running on other cores. **Both passed before** |
| `twins`, `twin-killed` | P6 | 92 and 62 ms, and 105 and 62, with noise of 46 and 75. **Both passed before** |
| `bad-port` | P6 and P10 are not proven | Starved: 251 and 225 ms, with noise of 131 |
| `crowd-start` | P6 and P12 are not proven | Starved: 180 and 67 ms, with noise of 118 |
| `dead-publisher` | P37 | One desk was still `Behind` on `>` 14 s after a crash. **Mended** by 3d52a06, and it has passed since |
| `recording` | P37 | Nine desks of 12 were still `Behind` on `>` 6 s after the recording had stopped, and ten in batch 25, which kept the records. **Mended** by af4844d, on which it passed twice |

The noise may explain the five scenes whose p99.9 was under 70 ms, but that is not shown, and they count as failed. The limits `joined` and `life-unseen` showed where they had before.
Batch 22 ran through `make outside`. The promises that the scenes do not reach were not tried again.

**Afterwards,** five scenes ran on af4844d (batch 27). `recording`, `dead-publisher` and `unadmitted` passed. The two that had been starved both **failed:** `bad-port` with 95 and 60 ms, and noise of only 20, and `crowd-start` with 298 and 261 ms, and noise of 91.

## The whole check before those

Batches 11 to 16: of 60 scenes **49 passed, 10 failed and 1 was starved.** The first 16 ran on 26f7328, and the rest on 018be53, which landed meanwhile.
No run had a duplicate, a wrong message or map, a gap inside a stream, or a loss at a healthy desk that could have been saved.

| Scene | Broke | Figures. Times are a healthy desk's longest wait and p99.9, against limits of 250 and 50 ms |
|---|---|---|
| `lives-in-cut` | P2, P7 | With a key, a life that crashes within a desk's pause, slowness or one-way cut is never told: 9,155 messages at 4 desks |
| `narrow-1.5x-join` | P6, P12 | 523 and 379 ms, as 16 desks start |
| `rack-1.5x-slow-desk` | P6, P11 | 306 and 204 ms |
| `crowd-start` | P6, P12 | 300 and 200 ms, on wide links |
| `narrow-1.5x-slow-desk` | P6, P11 | 177 and 124 ms |
| `narrow-1.5x-crowd-cut` | P6 | 168 and 123 ms |
| `narrow-2x-rewind` | P6 | 123 and 90 ms |
| `bad-port` | P6, P10 | 101 and 60 ms. **It passed on bdeb1f8.** Three sick desks lengthen everybody's blocks |
| `rack-1.7x-big-crowd` | P6, P33 | 65 and 55 ms, and one false `Silent`. **It passed on bdeb1f8** |
| `busy-all-pause` | P3 | Current 3.7 s after a pause of 0.5 s, where 3.0 are allowed. Nothing was lost. **It passed on bdeb1f8** |
| `naks-outages` | P9 is not proven | Starved. 10.5 NAKs for each outage, from 96 desks, where 10 are allowed |

Two limits showed: `joined` in `churn-faults`, and `life-unseen` in `lives-in-cut`, `crash-loops`, `close-in-cut` and `dead-publisher`.

**Afterwards,** twelve scenes ran on 287e76d (batches 17 and 18). `naks-outages` passed, with 9.3 NAKs. `rack-1.5x-slow-desk` had 655 and 551 ms, and `narrow-1.5x-slow-desk` 96 and 65.
`dead-publisher` broke P37, which it had not on 26f7328: a desk that could not ask a publisher that then crashed still had `Behind` of `>` 14 s later.

**The promises that the scenes do not reach.** On bf22f39 the tests of `lineside-proto`, `lineside-seal` and `lineside-fuzz`, the command's `promises`, and `make test-c` passed. Those are the means given for
P23, P24, P31, P41, P51, P53 and P55, and part of those for P27, P42 and P52. **Not tried:** P16, P58, P59, most of P49 and P56, `make soak`, `make fuzz` and `make test-networks`.

## Every batch

Batches 1 and 2 show that the new scenes catch the old faults. `state-close` caught none, since it guards a long close. Every close of that commit is `close-short`.
`recording` was not run on it, and `many-restarts` showed an epoch delivered twice, but not a desk that stops finding publishers.

These failures were the checker's, and [its rules changed](changed-tests.md) or were mended: `harness-error` and `checker-missed` anywhere but batch 5, `poll-hung` in 1, the three rules on tails and rewinds
of `churn-faults` in 6, `screen-stale` in 7, and `dead-publisher` in 8 and 9. Batches from 18 on have stricter rules for an epoch that resumes.

| | Commit | Passed | Failed, with the rules broken |
|---|---|---|---|
| 1 | bdeb1f8 |  | **selftest**: close-short; **selftest-state**: close-short; **log-full**: back-late, close-short, deaf-false, end-untold, exit, tail-only-silent, silent-false; **log-blocked**: harness-error; **desk-moves**: back-late, behind-unadmitted, close-short, end-untold, life-untold, needless-loss, silent-false, slow-recovery, stall; **publisher-moves**: back-late, close-short, end-untold, tail-only-silent; **heartbeats-lost**: close-short, needless-loss, stall; **seldom-polls**: close-short, deaf-false, needless-loss, life-unseen, stall; **languages**: back-late, close-short, end-untold, behind-unnamed-in-fault, tail-only-silent, poll-hung, tail-unnamed; **many-restarts**: close-short, epoch, needless-loss, order |
| 2 | bdeb1f8 |  | **selftest**: checker-missed, close-short; **selftest-state**: harness-error; **log-blocked**: back-late, deaf-false, end-untold, exit, tail-only-silent, publisher-waited, silent-false; **languages**: back-late, behind-untold, close-short, end-untold, gap, behind-unnamed-in-fault, tail-only-silent, tail, tail-unnamed; **state-twins**: close-short, state-removed; **state-close**: close-short; **close-in-cut**: behind-unadmitted, close-short, end-untold, needless-loss, behind-unnamed-in-fault, life-unseen, tail-only-silent; **dead-publisher**: behind-unadmitted, close-short, end-untold, behind-unnamed-in-fault, life-unseen, tail-only-silent; **unadmitted**: behind-unadmitted, close-short; **twin-killed**: close-short, current-untold, end-untold |
| 3 | a6af7ff | selftest, selftest-state, log-full, log-blocked, desk-moves, publisher-moves, state-close | **languages**: behind-unnamed-in-fault, tail-unnamed; **restart-in-cut**: behind-unadmitted, behind-unnamed-in-fault, tail-unnamed; **crash-loops**: behind-unadmitted, life-untold, behind-unnamed-in-fault, life-unseen; **pub-faults**: behind-unnamed-in-fault |
| 4 | a6af7ff | selftest | **recording**: end-untold |
| 5 | 33d8388 | twin-killed, state-twins, seldom-polls, many-restarts | **selftest-ends**: behind-unadmitted, checker-missed, end-untold, tail-only-silent; **close-in-cut**: behind-unadmitted, end-untold, behind-unnamed-in-fault, life-unseen, tail-only-silent; **dead-publisher**: behind-unadmitted, end-untold, behind-unnamed-in-fault, life-unseen, tail-only-silent; **unadmitted**: behind-unadmitted; **crash-loops**: behind-unadmitted, behind-unnamed-in-fault, life-unseen, named-only; **restart-in-cut**: behind-unadmitted, behind-unnamed-in-fault, tail-unnamed; **lives-in-cut**: life-unseen; **recording**: end-untold |
| 6 | fd81473 | control, churn, key-rotation, tunnel, state-faults, state-screen | **desk-faults-key**: deaf-false, behind-unnamed-in-fault, silent-false; **churn-faults**: behind-unnamed-in-fault, rewind-dropped, tail, tail-unnamed; **shared-hosts**: behind-unnamed-in-fault, slow-recovery; **crowd-start**: healthy-p99.9; **multicast-fails**: slow-recovery |
| 7 | 3ce0176 | heartbeats-lost, multicast-fails, peers-cut, churn-faults | **all-pubs-away**: healthy-p99.9; **bad-port**: healthy-p99.9; **state-close**: screen-stale |
| 8 | 3ce0176 | close-in-cut, unadmitted, restart-in-cut, recording, pubs-past-the-window | **selftest-ends**: checker-missed; **dead-publisher**: end-untold; **crash-loops**: named-only; **lives-in-cut**: life-unseen; **past-the-window**: behind-unnamed-in-fault |
| 9 | b357e9a | selftest-ends, state-close | **crash-loops**: named-only; **dead-publisher**: current-untold; **naks-outages** *starved*: healthy-late, healthy-p99.9, join-late, nak-implosion; **busy-all-pause** *starved*: current-untold, end-untold, join-late, needless-loss, slow-recovery, stall; **narrow-1.5x-join**: healthy-late, healthy-p99.9; **rack-1.3x-one-cut**: healthy-late, healthy-p99.9 |
| 10 | b357e9a | narrow-1.5x-hopeless, rack-2x-bad-port, shared-hosts | **rack-1.5x-slow-desk**: healthy-p99.9; **narrow-2x-rewind**: healthy-p99.9; **rack-1.3x-deep-hopeless**: healthy-late, healthy-p99.9 |
| 11 | 26f7328 | restart-in-cut, crash-loops, churn-faults, state-screen, log-full, log-blocked, desk-moves, publisher-moves, heartbeats-lost, seldom-polls, many-restarts | **lives-in-cut**: life-unseen |
| 12 | 26f7328 | close-in-cut, dead-publisher, unadmitted, state-twins |  |
| 13 | 018be53 | rack-1.3x-one-cut, narrow-1.3x-one-cut, naks-shared | **rack-1.5x-slow-desk**: healthy-late, healthy-p99.9; **narrow-1.5x-slow-desk**: healthy-p99.9; **naks-outages** *starved*: nak-implosion; **busy-all-pause**: slow-recovery; **bad-port**: healthy-p99.9; **narrow-1.5x-join**: healthy-late, healthy-p99.9; **narrow-2x-rewind**: healthy-p99.9 |
| 14 | 018be53 | narrow-1.5x-hopeless, rack-1.5x-hopeless, rack-2x-hopeless, rack-1.3x-deep-hopeless, rack-2x-bad-port | **narrow-1.5x-crowd-cut**: healthy-p99.9; **rack-1.7x-big-crowd**: healthy-p99.9, silent-false |
| 15 | 018be53 | multicast-fails, peers-cut, tunnel, desk-faults, desk-faults-key, past-the-window, shared-hosts, pub-faults, twins, twin-killed, languages | **crowd-start**: healthy-late, healthy-p99.9 |
| 16 | 018be53 | selftest, selftest-state, selftest-ends, control, busy-control, narrow-control, rack-control, all-pubs-away, pubs-past-the-window, churn, key-rotation, recording, state-faults, state-close, narrow-3x-hopeless |  |
| 17 | 287e76d | churn-faults, crash-loops, multicast-fails, close-in-cut, naks-outages, desk-faults-key | **rack-1.5x-slow-desk**: healthy-late, healthy-p99.9; **narrow-1.5x-slow-desk**: healthy-p99.9 |
| 18 | 287e76d | selftest-ends, past-the-window, pubs-past-the-window, close-in-cut | **dead-publisher**: current-untold |
| 19 | eaf2266 | churn-faults | **dead-publisher**: current-untold |
| 20 | eaf2266 | narrow-control, narrow-1.3x-one-cut, narrow-1.5x-crowd-cut, narrow-2x-rewind, narrow-1.5x-hopeless, narrow-3x-hopeless | **narrow-1.5x-join**: healthy-late, healthy-p99.9; **narrow-1.5x-slow-desk**: healthy-p99.9 |
| 21 | eaf2266 | rack-control, rack-1.3x-one-cut, rack-1.5x-hopeless, rack-2x-hopeless, rack-1.3x-deep-hopeless, rack-2x-bad-port | **rack-1.7x-big-crowd**: healthy-p99.9; **rack-1.5x-slow-desk**: healthy-late, healthy-p99.9 |
| 22 | eaf2266 | selftest, selftest-state, control, naks-shared, naks-outages, busy-control, busy-all-pause | **bad-port** *starved*: healthy-late, healthy-p99.9 |
| 23 | eaf2266 | past-the-window, shared-hosts, churn, key-rotation, multicast-fails, peers-cut, tunnel, state-screen | **desk-faults**: healthy-p99.9; **desk-faults-key**: healthy-p99.9; **crowd-start** *starved*: healthy-p99.9 |
| 24 | 78f233c | dead-publisher, log-full, log-blocked, desk-moves, publisher-moves, heartbeats-lost, seldom-polls, languages, state-faults, state-twins, state-close | **recording**: current-untold |
| 25 | 78f233c |  | **recording**: current-untold |
| 26 | 78f233c | selftest-ends, pub-faults, all-pubs-away, restart-in-cut, crash-loops, pubs-past-the-window, close-in-cut, unadmitted, many-restarts | **lives-in-cut**: life-unseen; **twins**: healthy-p99.9; **twin-killed**: healthy-p99.9 |
| 27 | af4844d | recording, recording, dead-publisher, unadmitted | **bad-port**: healthy-p99.9; **crowd-start**: healthy-late, healthy-p99.9 |

## The new recovery

The first 26 scenes ran four at a time, on six cores each, beside other work. Ten passed, 15 failed and one was starved. Most failed for delay, with the machine's own noise at up to 66 ms, so they need a run on an idle machine.
`control` had a p99.9 of 619 ms here, and [7 on an idle one](new-recovery-on-real-processes.md). Of 27 probes, 26 passed. These failures are not of timing:

- **`twins` lost 48,411 messages at healthy desks,** then 39,437 in a second run, and 36,153 with a build from before the last changes to the control plane. The examples are of the elder's last half second. It had probably not sent them yet when it crashed.
- **The probe `memory-is-bounded`:** the publisher grew by 146 MiB, and may grow by 112.
- **`past-the-window`** lost 60 messages that could have been saved.
- **`selftest-state`** did not make `healthy-late` fire, in a case that had just been added and never run.

## The final check

Each scene ran once, several at a time, beside other work. Someone who wrote none of the code held the judge's reports against the promises. Time ran out before the last scenes, and most of those had failed [when they last ran](#the-rest-of-the-scenes-on-the-new-recovery).

**The build is not quite the product.** It also had [four mends of catch-up](delay-of-others-making.md#the-options), which were then left out because a simulated test fails with them.
So the product may do worse, above all in `over-budget`, `pub-faults` and `dealt-unicast`, and no known issue was closed on this run's word.

**101 scenes: 74 passed, 22 failed and 5 were starved,** with 197 million deliveries (build ccd0d85b, judge f6306afb).

Starved: `crash-loops`, `deaf-rack`, `dealt-crowd`, `rack-1.5x-hopeless`, `tight-small-holds`. Not run: `rack-1.7x-big-crowd`, `rack-1.5x-slow-desk`, `rack-2x-bad-port`, `rack-beside-sick-desks`, `dealt-medley-key`, `dealt-crowd-key`, `dealt-tight-crowd-key`, `dealt-catch-up-key`, `dealt-unicast-key`, `dealt-state-key`, `dealt-old-screens-key`, `dealt-narrow-uplink`, `dealt-narrow-tight`, `dealt-narrow-roomy`, `dealt-narrow-stop`, `dealt-narrow-long`, `dealt-narrow-1`, `dealt-narrow-2`, `dealt-narrow-3`, `dealt-narrow-4`, `dealt-narrow-5`, `dealt-narrow-6`, `dealt-narrow-7`, `dealt-narrow-hopeless`.

Probes: 32 passed of 33 run, of 33.

- **`memory-is-bounded`:** 19 and 106 MiB; that is too much

### Promises broken

| Promise | Rules | Failed scenes |
|---|---|---|
| P1 | `order` | `dealt-medley` |
| P3 | `healthy-lost`, `named-only`, `needless-loss`, `note:lost-at-close`, `slow-recovery`, `unrepaired` | 6 |
| P4 | `stall` | `dealt-medley` |
| P5 | `publisher-waited` | `dealt-state` |
| P6 | `healthy-late`, `healthy-lost`, `healthy-p99.9` | 19 |
| P9 | `nak-implosion` | `naks-outages` |
| P12 | `healthy-late`, `healthy-p99.9`, `join-late` | 19 |
| P21 | `ends-late` | `dealt-medley` |
| P25 | `stall` | `dealt-medley` |
| P29 | `end-untold` | `cuts-on-copies`, `dealt-medley`, `dealt-unicast` |
| P32 | `silent-untold` | `dealt-medley` |
| P33 | `silent-false` | `dealt-catch-up`, `dealt-old-screens`, `dealt-unicast` |
| P34 | `deaf-untold` | `dealt-medley` |
| P35 | `age-old` | `dealt-medley` |
| P36 | `note:behind-unnamed-in-fault` | `dealt-medley` |
| P37 | `current-untold` | `dealt-medley` |
| P47 | `fresh-untold`, `state-late` | `dealt-state` |
| P48 | `screen-stale` | `dealt-state` |
| P54 | `poll-late` | `crowd-start`, `dealt-medley`, `dealt-tight-crowd` |

**The other promises.** The failed probe breaks P27: its desk may grow by 16 MiB, and its publisher by 112. By the rules that they borrow, `bad-port` also breaks P10 and P11, `cuts-on-copies` P39, and `desk-faults-key` P50.
P1 is broken only by a repeated notice, and P5 only by a close that took 10.54 s. P1, P4, P21, P25, P32 and P34 to P37 broke only in `dealt-medley`, whose desks' and switch's cores were full.
[Known issues](../docs/known-issues.md) that no scene here showed also break P2, P22, P65 and P71. P16, P52, P55 and P59 are not checked here, nor are the parts of others that [the list](../outside/promises.md) marks so. The rest held in what ran.
No message came twice, out of order or changed, no map was wrong, and no gap was silent. No failure was traced.

### Wrong answers, silent gaps and crashes

| Scene | Noise, and peak CPU of publishers/switch/desks | Rules, with the worst case |
|---|---|---|
| `dealt-medley` | 204 ms, 51%/100%/100% | `note:behind-unnamed-in-fault` 11 at 1 desks. d6: p5.48 life 20 #1 is 10279 ms old at 43.215, with no Behind<br>`order` 3 at 1 desks. d0: p6 life 1 has its notice for > again at 53.295 |

### Losses, with notices

| Scene | Noise, and peak CPU of publishers/switch/desks | Rules, with the worst case |
|---|---|---|
| `cuts-on-copies` | 34 ms, 62%/24%/33% | `needless-loss` 2048 at 1 desks. d1: p0.0 life 1 #2901 of 12.922 is called expired at 22.924 |
| `deaf-rack` (starved) | 102 ms, 42%/72%/97% | `needless-loss` 67307 at 21 desks. d7: p0.0 life 1 #3478 of 5.367 is called expired at 15.372 |
| `dealt-medley` | 204 ms, 51%/100%/100% | `healthy-lost` 162779 at 8 desks. d15: p2.7 life 2 #505 of 11.639 is called gone at 12.260<br>`named-only` 2270 at 1 desks. d8: p5.1 life 8 #590 of 16.353 was still in its window, and got a notice at 24.188 and no NewEpoch<br>`needless-loss` 549624 at 15 desks. d0: p0.0 life 1 #6386 of 50.788 is called expired at 60.808<br>`note:lost-at-close` 2270 at 1 desks. d8: p5.1 life 8 #590 of 16.353<br>`unrepaired` 1453017 at 23 desks. d0: p0.0 life 1 #6386 of 50.788 is named at 60.808 |
| `dealt-tight-crowd` | 60 ms, 38%/60%/90% | `needless-loss` 111 at 1 desks. d4: p0.15 life 1 #458 of 30.067 is called expired at 40.104<br>`unrepaired` 268 at 3 desks. d0: p0.4 life 1 #217 of 21.717 is named at 31.756 |
| `dealt-unicast` | 24 ms, 29%/73%/79% | `unrepaired` 878 at 1 desks. d3: p0.1 life 1 #834 of 6.542 is named at 16.579 |
| `tight-small-holds` (starved) | 113 ms, 60%/29%/51% | `needless-loss` 1849 at 4 desks. d0: p2.0 life 1 #8146 of 12.063 is called expired at 22.085 |

### Warnings that were late, missing or needless

| Scene | Noise, and peak CPU of publishers/switch/desks | Rules, with the worst case |
|---|---|---|
| `cuts-on-copies` | 34 ms, 62%/24%/33% | `end-untold` 2 at 1 desks. d1: p1 life 1 closed at 18.003, and had neither Closed nor an open notice by 24.143 |
| `deaf-rack` (starved) | 102 ms, 42%/72%/97% | `end-untold` 18 at 18 desks. d23: p0 life 1 closed at 15.003, and had neither Closed nor an open notice by 16.476 |
| `dealt-catch-up` | 58 ms, 34%/73%/93% | `silent-false` 2 at 1 desks. d5: p0 life 1 is called Silent at 24.252 |
| `dealt-crowd` (starved) | 161 ms, 40%/87%/91% | `end-untold` 71 at 71 desks. d69: p0 life 1 closed at 9.452, and had neither Closed nor an open notice by 12.567<br>`silent-false` 2 at 2 desks. d9: p1 life 2 is called Silent at 15.110 |
| `dealt-medley` | 204 ms, 51%/100%/100% | `age-old` 9 at 2 desks. d2: p2.7 life 4 #198 seems 1068 ms older than it is, at 50.090<br>`current-untold` 70295 at 23 desks. d18: p1.45 is still Behind at 32.350, and has been current for 5.59 s<br>`deaf-untold` 1 at 1 desks. d14: nobody has been heard for 0.55 s at 23.850<br>`end-untold` 96 at 23 desks. d5: p6 life 2 closed at 63.007, and had neither Closed nor an open notice by 68.094<br>`silent-untold` 13 at 8 desks. d9: p4 life 2 has been unheard for 0.5 s at 49.350 |
| `dealt-old-screens` | 19 ms, 9%/32%/34% | `silent-false` 3 at 3 desks. d6: p1 life 1 is called Silent at 13.182 |
| `dealt-state` | 15 ms, 22%/52%/100% | `fresh-untold` 836487 at 24 desks. d23: p2.4 lags by 349 ms at 41.273 |
| `dealt-unicast` | 24 ms, 29%/73%/79% | `end-untold` 1 at 1 desks. d7: p1 life 2 crashed at 4.020, and had neither Closed nor an open notice by 15.382<br>`silent-false` 4 at 1 desks. d12: p3 life 16 is called Silent at 37.258 |
| `tight-small-holds` (starved) | 113 ms, 60%/29%/51% | `end-untold` 16 at 4 desks. d1: p3 life 1 closed at 20.001, and had neither Closed nor an open notice by 25.641 |

### Delays and cost

| Scene | Noise, and peak CPU of publishers/switch/desks | Rules, with the worst case |
|---|---|---|
| `all-pubs-away` | 41 ms, 35%/17%/48% | `healthy-p99.9` 60 ms |
| `bad-port` | 38 ms, 23%/18%/31% | `healthy-late` 262 ms, `healthy-p99.9` 199 ms |
| `busy-control` | 7 ms, 33%/9%/86% | `healthy-p99.9` 58 ms |
| `churn-faults` | 49 ms, 55%/59%/84% | `healthy-late` 267 ms, `healthy-p99.9` 155 ms, `join-late` 1,359 ms |
| `churn` | 10 ms, 48%/32%/62% | `healthy-late` 434 ms, `healthy-p99.9` 369 ms, `join-late` 1,646 ms |
| `crash-loops` (starved) | 123 ms, 40%/51%/45% | `healthy-late` 470 ms, `healthy-p99.9` 68 ms, `poll-late` 127 ms |
| `crowd-start` | 80 ms, 59%/62%/99% | `healthy-late` 499 ms, `healthy-p99.9` 382 ms, `join-late` 3,577 ms, `poll-late` 169 ms, `slow-recovery` 2,575 ms |
| `cuts-on-copies` | 34 ms, 62%/24%/33% | `slow-recovery` 10,140 ms |
| `deaf-rack` (starved) | 102 ms, 42%/72%/97% | `healthy-p99.9` 174 ms, `poll-late` 158 ms, `slow-recovery` 10,140 ms |
| `dealt-catch-up` | 58 ms, 34%/73%/93% | `healthy-late` 362 ms, `healthy-p99.9` 198 ms, `join-late` 2,597 ms, `slow-recovery` 6,875 ms |
| `dealt-crowd` (starved) | 161 ms, 40%/87%/91% | `healthy-late` 874 ms, `healthy-p99.9` 415 ms, `join-late` 3,248 ms, `poll-late` 114 ms, `slow-recovery` 7,645 ms |
| `dealt-medley` | 204 ms, 51%/100%/100% | `ends-late` 1020 at 3 desks. d6: p0.7 life 1 #3062 comes at 56.738, after its subscription, `healthy-late` 13,575 ms, `healthy-p99.9` 7,555 ms, `join-late` 13,611 ms, `poll-late` 381 ms, `slow-recovery` 13,635 ms, `stall` 614193 at 22 desks. d1: p6.32 life 1 #2317 held its stream for 13.64 s, until 64.383 |
| `dealt-state` | 15 ms, 22%/52%/100% | `healthy-late` 848 ms, `publisher-waited` 1. p1 life 1 last published at 24.103, closed at 24.108, and stayed until 34.650, `screen-stale` 5,240 ms, `state-late` 5,251 ms |
| `dealt-tight-crowd` | 60 ms, 38%/60%/90% | `healthy-late` 2,573 ms, `healthy-p99.9` 458 ms, `join-late` 10,090 ms, `poll-late` 110 ms, `slow-recovery` 10,093 ms |
| `dealt-unicast` | 24 ms, 29%/73%/79% | `healthy-late` 750 ms, `healthy-p99.9` 332 ms, `slow-recovery` 833 ms |
| `desk-faults-key` | 85 ms, 55%/24%/59% | `healthy-p99.9` 77 ms |
| `long-pause-busy` | 7 ms, 31%/18%/100% | `healthy-late` 3,007 ms, `healthy-p99.9` 1,778 ms |
| `naks-outages` | 5 ms, 22%/7%/68% | `nak-implosion` 1. 25.8 requests a loss from 96 desks |
| `over-budget` | 4 ms, 80%/18%/54% | `healthy-p99.9` 122 ms |
| `rack-1.5x-hopeless` (starved) | 110 ms, 48%/61%/87% | `healthy-late` 665 ms, `healthy-p99.9` 616 ms, `poll-late` 111 ms |
| `rack-2x-hopeless` | 44 ms, 36%/39%/97% | `healthy-late` 331 ms, `healthy-p99.9` 280 ms |
| `tight-crash-loop` | 38 ms, 58%/29%/53% | `healthy-late` 1,111 ms, `healthy-p99.9` 807 ms, `join-late` 972 ms |
| `tight-cut-in-turn` | 44 ms, 57%/30%/49% | `healthy-late` 443 ms, `healthy-p99.9` 257 ms |
| `tight-multicast-lost` | 10 ms, 72%/30%/46% | `healthy-late` 399 ms, `healthy-p99.9` 337 ms |
| `tight-small-holds` (starved) | 113 ms, 60%/29%/51% | `healthy-p99.9` 86 ms, `slow-recovery` 10,055 ms |
| `twins` | 17 ms, 43%/57%/52% | `healthy-p99.9` 112 ms |

### Runs that prove too little

None.

All that healthy desks lost (expired/gone), with what a publisher's fault excuses: `dealt-medley` 335012/28436, `dealt-unicast` 238/0, `pubs-past-the-window` 55065/0, `twins` 9/0.

## Wire format 8

Real, at a3cc20fb, with `STRICT=1`, once each, on six cores of a busy machine. In the first minutes other work shared them. 110 of the 134 scenes ran, and 62 passed, among them all the selftests.

| Verdict | Scenes |
|---|---|
| Broke only `healthy-p99.9` | 16, `control` among them |
| Broke only rules on delay | `cuts-on-copies`, `crowd-start`, `churn`, `multicast-fails`, `naks-shared`, `rack-1.5x-hopeless`, `rack-1.7x-big-crowd`, `tight-multicast-lost`, `tight-cut-in-turn`, `tight-crash-loop`, `over-budget` |
| Broke others too | `dealt-old-screens`, `languages`, `churn-faults`, `narrow-1.5x-hopeless`, `rack-2x-hopeless`, `tight-small-holds`, `long-pause-busy`, `lans-fail-in-turn`, `dealt-medley`, `dealt-tight-crowd`, `dealt-catch-up`, `dealt-medley-key`, `dealt-crowd-key`, `dealt-tight-crowd-key`, `dealt-catch-up-key`, `dealt-unicast-key` |
| Starved | `deaf-rack`, `dealt-unicast`, `dealt-state`, `desk-faults-key`, `dealt-crowd` |

`languages`, `lans-fail-in-turn`, `dealt-old-screens` and `cuts-on-copies` have passed since, after fixes.

## Wire format 9

Real, at 7a7013e5, with `STRICT=1`, once each, five at a time on six cores each. The simulator's tests shared those cores for most of the time, so the rules on delay show little.
Of the 125 default scenes, 25 passed, 61 failed and 39 were starved. Healthy desks lost messages, with notices, in 21. It needs a run on idle cores.

These breaches are not of delay, and are not traced: `recording-believed` in `recording` and `dealt-medley-key`, `notice-too-wide` in `churn-faults`, and in the `dealt-*` scenes `no-open-notice`, `open-after-close`, `life-untold`, `named-only`, `unasked`, `order`, `unbounded` and `behind-unadmitted`.

## A baseline at 72cf84a4, and no gate yet

One strict run had six cores of its own, while builds filled most of the machine's other cores. A time limit stopped it after 106 of the 125 scenes: 74 passed, 30 failed and 2 were starved.
The scenes that passed were begun again on dc3fe9f0, beside a run of the whole test suite, and stopped after 39. Of those, 23 passed and 16 failed. Fifteen of the 16 broke `healthy-p99.9`, while the machine's own stalls were 10 to 87 ms.
`state-twins` broke `state-late`, and `twin-killed` also broke `silent-untold`. None of the 39 broke a rule of order, gaps or epochs.

Cores of one's own are not idle cores on this kind of virtual machine, so **neither run shows whether the bus got slower in these scenes.** `outside/gate` stays empty until scenes have passed three times on an idle machine.
