# The last check of the promises

## The question

The audit log, the receive path of a desk that is behind, catch-up under overload, and several rules for notices and members had just changed. Did any of that break a promise?
A model that wrote none of the code checked them, on real processes in network namespaces.

**Nearly all of this ran on full cores,** beside builds and simulations, where a sleeping process woke up to half a second late. So it judges order, content, gaps and notices. It says little about delay, or about losses that had a notice.

## What is promised, and what checked it

[outside/promises.md](../outside/promises.md) has the numbered list. The rigs are in `outside/finds`.

| Promise | Source | Rig |
|---|---|---|
| In order, with no duplicates. No silent gap. Repairable for the window. No publisher waits. Epochs are never mixed | The brief, the README and [promises.md](../docs/promises.md) | `stress/lib/drive.py` |
| Ages err old, `Behind` comes before anything old, and `unsubscribe` stops delivery at the call | promises.md | The same |
| A state that is in step is one that its publisher had | promises.md | The same, and `layers/lib/screens.py` |
| A feed's messages come once, from any member, and a topic is current only while it has all that a live member has read. Either LAN may fail | [availability.md](../docs/availability.md) | `drive.py` |
| Each message after a bookmark comes once and in order, or is named. What is on disk is not lost | [history.md](../docs/history.md) | `layers/lib/histories.py` |
| A request is handed over at most once, and never late. `NotDelivered` is certain | [requests.md](../docs/requests.md) | `layers/lib/calls.py` |
| A replay has what the application was handed, with its order, ages and notices. What it lacks is shown, and gives 3. A crash loses at most a second | [audit.md](../docs/audit.md) | `layers/lib/audits.py`, which is new |

## What ran

6af156a8 has the last change to the product before this check ended. *The trial merge* is e129be82 with the change that became 5cd45816. From 515eb14c on, builds had the profile `quick`, which is a release without link-time optimisation.

| Build | Rig | Runs | Outcome |
|---|---|---|---|
| c9805a4f | `audits.py`, with six Python desks | 3 | Replays matched. One report was the new judge's own error, which was mended |
| c9805a4f | `drive.py`, with audit logs at its C desks | 1 | All 11 logs matched event for event, but for the moments before each kill |
| c9805a4f | `calls.py`, `archives.py`, `screens.py` | 1 each | No breach |
| The trial merge | `histories.py` | 1 | No breach |
| The trial merge | Every reproduction script | 352 | See below |
| 515eb14c | `drive.py`, seeds 740001 to 740020 | 20 | 1,905 faults, 17.4 million deliveries |
| 135ff114 | `drive.py`, seeds 750001 to 750013 | 13 | 1,074 faults, 6.3 million deliveries |
| 6af156a8 | `drive.py`, seeds 760001 to 760020 | 20 | 1,825 faults, 6.0 million deliveries, 427,000 changes of state |
| 6af156a8 | `drive.py`, seed 780001, at 6,000 messages a second | 1 | 80 faults, 0.9 million deliveries |
| 6af156a8 | `audits.py` | 1 | No breach |
| 6af156a8 | `histories.py` | 2 | No breach |
| 6af156a8 | `calls.py` | 2 | No breach of the four promises. With `replays=1`, 37 calls went to the second member in a calm, which busy cores can cause. Not traced |
| 6af156a8 | The stress scripts, and three about rewinds and cuts as a user meets them | Twice each | 3 runs failed on full cores: see below |

The twenty seeds had twenty sets of options: overlapping faults of members, second runs, three members, refusals, keys, two LANs, `peers`, twins, 5% loss, 26 sources and 80 desks. Those on 6af156a8 had only 650 to 2,400 messages a second.

## What the 54 runs of `drive.py` showed

No run had a duplicate, a message out of order, a wrong payload, mixed epochs, a wrong picture, an age that was too young, or an old message without `Behind`.
**No run was free of breaches either,** since each broke rules on time. These reports were read one by one:

| Rule | Runs | What the records show |
|---|---|---|
| `silent-gap` | 760020 | A bug: a reused name's loss was named only for `>` |
| `silent-gap` | 740020 | The desks were up to 20 s behind when the run ended, and were `Behind`. All 2,889 lay beyond the last delivery, so none had been skipped |
| `current-while-unheard` | 740015 | A bug, since fixed: a `Current` that waited through a hang |
| `current-while-unheard` | 6 others | The rig stamps a fault before its command starts, and after it ends. In the 13 cases that were read, of about 1,400, the records fit a fault that was shorter than its stamps |
| `lag-without-behind` | 760009 | A twin took the name of a publisher that was cut off, after that one's notice for `>`. The desk took it for a successor, as documented |
| `delivered-after-unsubscribe`, `removed-false` | 3 | Bugs |
| `out-of-date-with-no-fault` | 740016 | The judge's error: the feed's run had finished |
| `overdue-untold`, `silent-untold` | Many | In the case of each that was read, the notice was late by about the desk's own backlog, or its wait for a core |

Losses with notices, false or repeated open notices, `life-untold` and slow calls of `publish` also appeared. Few of those were read, and they need a run on idle cores.

## Bugs

| Bug | Found on | State |
|---|---|---|
| `sub --count 5` logged the whole batch, so its replay had 436 messages and gave 0 | c9805a4f | Fixed, with a script |
| A replay passed over a damaged first segment, and gave 0 | c9805a4f | Fixed, with a script |
| A replay hid a last run whose disk was full, and gave 0 | c9805a4f | Fixed, with a script |
| A renewed topic was `Current` for 4 ms while its publisher was mute | 6f2abfd8 | Not seen since 7633082d |
| `Current` on `>` overtook the notice for forgotten topics | The trial merge | Fixed in 515eb14c |
| A renewed topic's `Current` was handed over 5 s late, just before `Behind` | 515eb14c | Fixed in 6af156a8 |
| A feed's reused name loses messages that only `>` names | 6af156a8 | Open |
| Messages come after `unsubscribe`, at a desk that is seconds behind | 6af156a8 | Open |
| A false `Removed` when a new list refuses one member | 6af156a8 | Open |
| Members that start together cost a desk the first messages | 515eb14c | Open |
| Subscriptions and `Overtaken` notices reach back too far | 6f2abfd8 | Open |

The open ones are in [the known issues](../docs/known-issues.md). They have seeds and no scripts of their own, and a seed fixes the faults but not the timing. Whether the first four are older than these changes is not known.

## The old scripts

All 352 ran once, ten at a time, and 309 gave 0. Most of the others could not judge or lacked a tool, and were run again alone on four cores, or with the tool.

| Outcome | Scripts |
|---|---|
| Gave 0 at once | 309 |
| Gave 0 alone, or with `promtool` or an older build | 27 |
| New, for the three bugs of the audit log. They give 0 on 6af156a8 | 3 |
| Show a bug that the known issues list | 4 |
| Demand delivery after `unsubscribe`, and [were replaced](promise-check-of-old-scripts.md) | 3 |
| Not judged: they need Cargo's build folder, or one particular older build | 5 |
| `onto-stops-when-a-long-recording-is-played-fast` ran out of time in three runs, on busy cores. It took 64 s on 17fcd608, and its replay may take 70 s. Not traced | 1 |

Two stress scripts failed on full cores, and passed on idle ones. `a-renewed-subscription-brings-a-false-open-notice` failed three times on 6af156a8, at desks that were 0.15 to 1 s late, and then passed twice.
`a-dropped-topics-backlog-is-lost-beside-a-healthy-member` failed in two runs of five. In the first its desks had not caught up when it ended, and the log of the second was overwritten before it was read.

**One got worse.** In `an-overloaded-desk-delivers-little` the desk now delivers 1.12 of what it could read, against 0.55 on 6f2abfd8. But it was still late 6 s after the overload, where it used to be current in 1.4 s (one run each).
