# The whole outside check on the redesigned bus

`make outside` had not been run whole since members were merged by position, `unsubscribe` stopped at the call, closes got receipts and the wire format became 10.
Earlier partial runs had broken rules on order, notices, epochs and freshness, and nobody knew whether the bus or the judge was wrong. This entry traces each such breach, and records the check of the final build.
All runs are real processes, with `STRICT=1`. Earlier ones are in [outside-runs.md](outside-runs.md).

## The runs

| Build | Cores | Scenes | Passed | Failed | Starved | Deliveries |
|---|---|---|---|---|---|---|
| 6f2abfd8, release | 8, beside 24 busy ones | 126 | 79 | 39 | 8 | 309 million |
| e129be82, without link-time optimisation. Those that had passed, and ten others | The same | 89 | 63 | 22 | 4 | 170 million |
| **6af156a8, release** | Four groups of 6 to 8 at once. The first five scenes ran beside the other tests | 126 | **71** | **46** | **9** | 310 million |

**The final run had no duplicate, wrong order, wrong content, mixed epoch, skipped message, wrong map or false `Current`.** All 33 probes passed. The 55 scenes that passed in all three runs are now `outside/gate`.
The cores were never wholly idle, since the groups ran side by side. These are its failures. A star marks a starved run.

| Scenes | What broke, and why |
|---|---|
| `dealt-medley`, `dealt-medley-key` | **Healthy desks lost 199,661 and 152,174 messages, with notices.** Catch-up fills the switch's core and the desks' cores, and keeps them full. Notices are then late too |
| `dealt-narrow-1`, `dealt-narrow-2`, `dealt-narrow-3`, `dealt-narrow-4`, `dealt-narrow-5`, `dealt-narrow-6`, `dealt-narrow-7`, `dealt-narrow-hopeless`, `dealt-narrow-long`, `dealt-narrow-uplink` | 48 desks start together behind a narrow link, or some catch up through it. Healthy desks are 0.3 to 10 s late, and **lost 2,926 messages** in `hopeless`. Desks with a fault lost 86,049 in `5` and 23,175 in `long` that could have been saved |
| `rack-1.3x-one-cut`, `rack-1.5x-hopeless`, `rack-1.5x-slow-desk`\*, `rack-2x-hopeless`, `rack-beside-sick-desks`, `tight-crash-loop`, `tight-cut-in-turn`, `tight-multicast-lost` | Catch-up overfills a shared uplink. Healthy desks wait 0.3 to 0.8 s, but 2.1 s beside the slow desk and 4.1 s in `tight-cut-in-turn` |
| `tight-small-holds` | Desks with a reorder buffer of 1 MiB stay at the window's edge after a cut, and lost 25,618 |
| `crowd-start`, `deaf-rack`\*, `dealt-catch-up`, `dealt-catch-up-key`\*, `dealt-crowd`, `dealt-crowd-key`\*, `dealt-tight-crowd`, `dealt-tight-crowd-key`\* | 64 to 96 desks catch up on six cores or fewer, and take 4 to 10 s. They lost 3,575 in `deaf-rack` and 6 in `dealt-tight-crowd`. `Silent` was up to 0.1 s late. In the one record that was read, the last packets had waited that long on their way |
| `dealt-state`\*, `dealt-state-key`, `dealt-unicast`, `dealt-unicast-key`, `over-budget` | Desks without multicast fetch too slowly at each new epoch, and are 0.5 to 1.8 s late. In `dealt-unicast-key`, desks with a fault lost 7,086 that could have been saved |
| `long-pause-busy` | Busy desks are up to 2.6 s late after their publisher's pause of 8 s |
| `naks-outages` | 14.9 NAKs for each shared outage, where 10 are allowed |
| `twins` | `tail-only-silent`: three of a crashed twin's last messages had no notice when their desk left. The desk seems to have left at 18.0 s, and the notice was due at 18.4. **The record was not kept, so this is not traced** |
| `bad-port`, `busy-control`, `churn-faults`, `dealt-narrow-roomy`, `dealt-old-screens-key`, `fits-busy`, `heartbeats-lost`, `many-restarts`\*, `peers-cut`, `polls-after-a-cut`, `pub-faults`, `rack-1.7x-big-crowd`, `rack-control`, `restart-in-cut`\*, `shared-hosts`, `smallest-hold`, `tight-short-queue`\*, `tunnel` | Only a healthy p99.9 of 51 to 107 ms against 50, or a poll that was over 100 ms late. `tunnel` also had one message at 251 ms. Most pass in other runs. The canaries overslept by up to about 0.1 s, so the machine is the likely cause, but they were not traced |

**One probable regression.** `rack-1.3x-one-cut` had a healthy p99.9 of 28, 38 and 272 ms on 6f2abfd8, and of 389 to 580 ms in all four runs since e129be82. It is not traced. The changes to catch-up in between are the suspects.

## What was the bus's fault

Each fix has a scripted test that fails without it.

| What happened | Found by | Cause and fix |
|---|---|---|
| A topic that was dropped and taken up again was `Current` for 250 ms while its publisher was silent | `drive.py`, seed 9114 | The old subscription's notices put the topic behind. Once they were read, the lag was small only because it is capped by the new subscription's age. A warning now stands until the stream is shown to be current |
| `Current` on `>` overtook the notice for topics that had been retired and forgotten | `drive.py`, seed 710012 | The lag of unknown topics ended when the catalog had been read, though their notice still waited. It now lasts until the application has that |
| A renewed topic's waiting `Current` was handed over though the topic had fallen behind again | `drive.py`, seed 740015 | A `Behind` did not withdraw the `Current` that ends a warning from before a drop. Now it does |
| A notice for a rewind into a closed epoch covered its whole window (`notice-too-wide`) | `churn-faults` | Any `unsubscribe` gave up all rewinds that were waiting for that epoch's answer. It now gives up only its own topics' |
| Every rewind put `>` behind for a heartbeat | The records of `churn-faults` | That happened if an earlier rewind had reached the end of some epoch. Only a rewind that reaches one now counts |
| A notice for `>` came from a publisher whose `scope` ruled it out | Reading the code, for [an earlier find](promise-check-wire-format-10.md#finds) | The notice for forgotten topics ignored the scope. The one real case kept no record, so this may not have been its cause |
| Of four short epochs of one name, the second was named as lost | `quick-lives-of-a-name-come-out-of-order.py` | A desk waited for an unanswered elder only if that had said that it had closed. On busy cores its thread may have sent nothing yet. Newborn elders are now waited for too, for up to 350 ms |
| A crowd behind its publisher's own full link lost 44,652 and 66,270 messages | `narrow-2x-rewind`, `narrow-1.5x-crowd-cut` | A regression: private replays crowded out the shared catch-up group. Fixed by 8b12dd67 |

The short epochs were run on 16 cores with a load average of 80 to 140. One of 640 sequences was wrong before the fix, and none of 1,920 after it. That is weak evidence by itself, and the scripted test is the proof.

A desk with `peers` also no longer keeps a notice ready for an unheard publisher whose scope rules it out. That comes from reading the code, and has no test.

**A wrong first fix.** The renewed topic's warning was first held for a fixed 250 ms. That made `Current` late beside a healthy publisher, which an existing test caught.

## What was the judge's fault

Each new rule has a test in `outside/test_judge.py` that shows what it still catches.

| Rule | The true notice that it called wrong |
|---|---|
| `order` | A second notice for `>`, for a subscription that was made while the first was already on its way to the application |
| `no-open-notice` | Only the notice for `>`, for a subscription that began after the crash |
| `recording-believed` | A notice for an epoch that crashed some 50 ms before the subscription. A witness dates a crash only to two heartbeats |
| `behind-unnamed-in-fault` | `Current` after the first notice for `>`. The judge kept only the last repeat |
| `silent-false` | `Silent` at a desk that had been paused while it lost its multicast or its port flapped, and so really heard nothing. Also `Silent` and `Back` together, at a slow application, for a real silence |
| The probe `streams-keep-their-order` | `Unsubscribed` notices, which it predated |

`unasked`, `unbounded` and `behind-unadmitted` did not break in any run.

## What follows from overload

`life-untold`, `named-only`, `open-after-close`, `overdue-false`, `early-loss`, `back-late`, `starts-early` and `current-untold` broke only in the two medleys. There the switch's one core and the desks' cores are full from the first big catch-up on, and healthy desks sit at the window's edge.
In the one `named-only` that was read, a closed epoch did not answer within 350 ms of a desk's return, so its successor went first. That is a stated limit of promise 5. The others were not traced one by one.

`end-untold` is a `Closed` that waits behind a backlog which is itself too late. `stall` and `silent-untold` came only where desks' cores were full or nearly so. `silent-false` remains in a medley, and once each in two crowds behind full links, which were not traced. One `publish` waited 5.4 s, since its link had been full and then lost its carrier, as [the manual says](../docs/operations.md#when-publish-waits).

## A false notice that stays

A desk that has never heard a paused publisher takes another publisher's word that it has ended, and gives the notice for `>` after about 2 s. Within a window, no packet tells a pause from a crash.

The other choice is to wait out the window, as for a publisher that the desk has heard. Every real crash that a desk missed would then keep `>` behind for 10 s in place of 2, and a rewind would not learn within a second that it fell short.
[An earlier fix](bugs/behind-for-a-life-that-died-before.md) was made against just that. The notice gives nothing up, since all messages follow if the publisher returns. So it stays. The wait was weighed by reading the code, and was not built.
