# Runs of the check from outside

Every run of [`outside/`](../outside/README.md) since it joined the project, with `STRICT=1`. All are real processes, on 8 cores of a virtual machine whose other 24 were busy.
Each scene ran once in each batch, unless it is named twice, so one pass of a narrow scene proves little.

## The last whole check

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

## The whole check before it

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
