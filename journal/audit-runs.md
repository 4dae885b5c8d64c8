> Superseded by [the runs from outside](outside-runs.md).

# The audit's runs

Newest first, with the failures. [audit.md](audit.md) says what a run is, and what *excused* means.

## With 8 cores to itself

The whole of seed 9291083 at 89f028d, on real processes. The cores ran nothing else, and at most 3% of their time was stolen, but for 7 to 13% in three runs of the crowds.
**27 runs: 1 kept, 8 not proven, and 18 broke a rule.** None was repeated. Eight cores are too few for most scenes, whose own clients keep each other waiting.

| Run | Excused | Result | With a key: excused | Result |
|---|---|---|---|---|
| `medley` | 36% | `Repaired` 142,348, `Undisturbed` 5,786, `Unmixed` 6 | 22% | `ExactNotice` 13, `Repaired` 17,606, `Undisturbed` 1,420, `Unmixed` 54 |
| `unicast` | 2% | `Undisturbed` 2,400 | 1% | `Undisturbed` 4,788, `BehindTrue` 3 |
| `state` | 17% | `Undisturbed` 211 | 8% | `Undisturbed` 25 |
| `crowd` | 25% | Not proven | 28% | Not proven |
| `catch-up` | 43% | `Undisturbed` 1,001 | 36% | `Undisturbed` 324 |
| `tight-crowd` | 29% | `NoHistory` 5 | 16% | `NoHistory` 2 |
| `slow` | 1% | Kept | 1% | `ExactNotice` 1 |

| Narrow case | Excused | Result | p99.9 with no fault, and its limit |
|---|---|---|---|
| `uplink`, `tight`, `roomy`, `stop`, `long`, `drawn-5` | 35 to 40% | Not proven | Within it |
| `drawn-1` | 28% | `Prompt` 43 | 0.91 s of 0.07 |
| `drawn-2` | 24% | `CaughtUp` 2, `Prompt` 21 | 5.7 s of 0.45 |
| `drawn-3` | 31% | `Prompt` 18 | 1.05 s of 0.07 |
| `drawn-4` | 27% | `Prompt` 1 | 0.34 s of 0.27 |
| `drawn-6` | 39% | `Prompt` 10 | 0.45 s of 0.25 |
| `drawn-7` | 39% | `Prompt` 46 | 2.3 s of 0.25 |
| `drawn-8` | 42% | `BehindTold` 18 | Within it |

No run showed a wrong message or map, a duplicate, disorder, a silent gap or an early expiry. In the narrow cases only the cut desks of `drawn-8` lost anything, as they must. These were traced:

| Rule | What the record showed |
|---|---|
| `Repaired`, in `medley` with no key | Most had under 2 s of clear time, and 16,256 had more. [A desk with no fault lost messages](bugs/catch-up-crawls-on-a-busy-machine.md) |
| `Undisturbed`, in `unicast` | The examples are of desks with only `peers` that had just started. [One was 1.3 s late](bugs/catch-up-crawls-on-a-busy-machine.md) |
| `Unmixed` | A twin went on from its open notice just before `Back`. [The judge was wrong](changed-tests.md), and judged again neither record breaks it |
| `ExactNotice` | Under a key, a living publisher that was muted or paused, and had never answered the desk, got the notice for `>` after a second or two. Others had vouched for it, we infer, so it was no recording. [Promise 2](../docs/promises.md#2-no-silent-gap) gives that notice, and `a_missed_life_that_was_only_muted_or_paused_…` shows that nothing is lost. [The judge was wrong](changed-tests.md). With the new rule, one run of `slow` with a key kept every promise |
| `BehindTold` | Just after a backlog of 10 s had cleared, `Behind` came 0.33 s after a topic was stale, of which 87 ms is not excused. [The cause was not found](bugs/behind-comes-late-on-starved-cores.md) |
| `NoHistory` | In the one that we read, the time between two joined subscriptions, which is a stated limit |
| `BehindTrue`, and the other `Undisturbed` | Not traced |

## With the default linger, and a stricter judge

Real processes on 8 cores of a shared machine, whose other cores were overloaded, and whose hypervisor at times took a third of those 8. **Every run was too starved to judge speed by,** and none was kept.
No run was repeated. The other scenes and cases of these seeds were not run, for want of time. Each row is as it was first judged.

| Bus | Seed | Run | Excused | Result |
|---|---|---|---|---|
| b0d63e6 | 9291083 | `slow` | 31% | Not proven |
| b0d63e6 | 9291083 | `unicast` | 47% | `SilenceTold` 1, `Repaired` 269,139, `Undisturbed` 124,267, `Unmixed` 1 |
| b0d63e6 | 9291083 | `state` | 71% | `Undisturbed` 8,589 |
| b0d63e6 | 9291083 | `medley` | 85% | `SilenceTrue` 1, `Repaired` 523,720, `Undisturbed` 276,772, `Unmixed` 117, `BehindTold` 33 |
| b0d63e6 | 9291083 | `uplink` | 75% | `Repaired` 6,615, `Prompt` 21 |
| 373c578 | 9291083 | `crowd` | 85% | `NoHistory` 150, `Repaired` 10,340, `Undisturbed` 53 |
| 373c578 | 9291083 | `tight-crowd`, with a key | 80% | `Repaired` 529, `Undisturbed` 47, `DeafTrue` 1 |
| 373c578 | 9291083 | `catch-up` | 83% | `Wanted` 3, `NoHistory` 184, `Repaired` 15,005, `NoStall` 127, `Undisturbed` 1,492 |
| 373c578 | 9291083 | `tight` | 75% | `Repaired` 66,411, `Spared` 44, `CaughtUp` 48, `Prompt` 44, `BehindTold` 2. Lost with no fault: 32,376 |
| 373c578 | 9291083 | `roomy` | 70% | `Repaired` 5,448, `CaughtUp` 2, `Prompt` 46 |
| 373c578 | 9291083 | `stop` | 75% | `Repaired` 2,933, `Spared` 48, `CaughtUp` 48, `Prompt` 48. Lost with no fault: 2,933 |
| 373c578 | 9291083 | `long` | 70% | `Repaired` 82,172, `Prompt` 21 |
| 373c578 | 675338742 | `drawn-8` | 71% | `Repaired` 37,619, `Spared` 25, `Prompt` 32. Lost with no fault: 37,451 |
| 373c578 | 675338742 | `drawn-5` | 71% | `Repaired` 826,065 |
| 373c578 | 675338742 | `drawn-3` | 72% | `Repaired` 76,745, `Spared` 13, `Prompt` 23. Lost with no fault: 6,264 |
| 373c578 | 9291083 | `slow`, with a key | 28% | Not proven |
| 373c578 | 9291083 | `unicast`, with a key | 39% | `NoSilentGap` 704, `Repaired` 118,780, `Undisturbed` 116,084 |
| 373c578 | 9291083 | `state`, with a key | 66% | `Undisturbed` 8,332, `Heals` 24 |

No run showed a wrong message or map, a duplicate, an early expiry or mixed epochs. No close was short, or over 255 ms too long. These were traced:

| Rule | What the record showed |
|---|---|
| `Repaired`, in `unicast` | A desk that was back from a cut fetched more slowly than its feed ran, on a wide link. Jitter alone [does that in the simulator](bugs/jitter-stops-a-catch-up.md), also behind the link of `uplink`. The other runs' losses were not traced |
| `NoStall`, in `catch-up` | A restarted desk did not follow a starved publisher for 14 s, and was `Behind` meanwhile. The likely cause [is partly mended](bugs/a-slow-publisher-is-never-followed.md) |
| `NoSilentGap` | A desk with no multicast came back from a cut 0.65 s before a life crashed, and was told nothing of it. Publishers have since [come to vouch for each other](bugs/heard-and-never-admitted.md), which should cover it. The run was not repeated |
| `Unmixed`, `DeafTrue`, and `BehindTold` in `medley` | In the records that we read, [the judge was wrong](changed-tests.md). Judged again, `medley` and `unicast` break neither of their two. The record of `DeafTrue` lacks what its correction needs |
| `Wanted` | Messages of up to 94 ms after `unsubscribe` came, on a starved path. The end of a subscription errs late by the network's delay, as its start errs early. The rule still counts it |
| `Heals`, `SilenceTold` (by 9 ms), `SilenceTrue`, and `BehindTold` in `tight` (by 8 ms) | Not traced |
| `NoHistory` | Not read. It is at desks that keep dropping a topic and taking it up again, so probably the stated limit on joined subscriptions |

## With the new recovery, keyed state and unicast

Real processes on one shared machine of 32 cores. 118 runs: 33 kept, 5 not proven. The rest broke a rule. No run was repeated on the same commit and seed.
On c8b4d2e and 05bf26e two runs went at once, on 16 cores each. Other work, and the hypervisor, often took much of the machine: **distrust figures of speed or loss with over 20% excused.**

No run broke a rule on order, content, epochs' mixing, early expiry, ages, or a map's contents or staleness. These came nearest to a wrong answer:

| Rule | What the record showed |
|---|---|
| None of that name, on f624a48 and 689b88d | A desk that had lost its multicast never heard of a publisher that closed and came back, and was not warned. `Repaired` caught it. 66b1799 cured it |
| `NoSilentGap`, in both runs of `crowd` on c8b4d2e with seed 9291083 | A restarted desk took 7 to 11 s to find a live publisher, on a starved machine. In the records that we read, only rewound history went unnamed. `ExactNotice` and `Ended` broke in one of those runs too, and were not looked into |
| `NoHistory` | Where we looked, in the crowds, the time between two joined subscriptions, which is a stated limit. The rule still counts it. Those of `medley` were not looked into |
| `BehindTold` | Nearly all that were printed are of rare topics, declared during a cut, whose names came late. One other was 1 ms over |
| `SyncedTrue`, once | A new topic's `Stale` came before `Synced`, and its first `InStep` 21 µs after |
| `Heals`, on a quiet machine | A screen that asks a live map every 400 ms gets a few streams a call, so one waited over 5 s. It was called `Stale` meanwhile |

### 2df124d, fresh seed 675338742, the narrow cases only

12 runs: 5 kept, 0 not proven.

| Run | Excused | Result |
|---|---|---|
| `uplink` | 5% | Kept |
| `tight` | 4% | Kept |
| `roomy` | 3% | Kept |
| `stop` | 5% | Kept |
| `drawn-1` | 4% | `Prompt` 17 |
| `drawn-2` | 9% | `CaughtUp` 44, `Prompt` 44 |
| `drawn-3` | 4% | `Repaired` 11,589, `Spared` 8, `CaughtUp` 24. Lost with no fault: 561 |
| `drawn-4` | 5% | Kept |
| `drawn-5` | 3% | `SilenceTrue` 12, `Repaired` 4,020,534, `CaughtUp` 48 |
| `drawn-6` | 9% | `Prompt` 35 |
| `drawn-7` | 7% | `CaughtUp` 48, `Prompt` 48 |
| `drawn-8` | 1% | `SilenceTrue` 3, `Repaired` 2,157,227, `Spared` 23. Lost with no fault: 2,483,077 |

### 05bf26e, seed 9291083

26 runs: 8 kept, 3 not proven.

| Run | Excused | Result |
|---|---|---|
| `catch-up` | 5% | Kept |
| `catch-up`, with a key | 6% | Kept |
| `crowd` | 18% | `Undisturbed` 694 |
| `crowd`, with a key | 5% | Kept |
| `medley` | 2% | Kept |
| `medley`, with a key | 3% | `Undisturbed` 8 |
| `uplink` | 51% | Not proven: a machine idle enough to judge speed by |
| `tight` | 65% | `Repaired` 860,323, `Spared` 44, `Prompt` 44. Lost with no fault: 2,581,363 |
| `roomy` | 51% | Not proven: a machine idle enough to judge speed by |
| `stop` | 69% | `Repaired` 315, `Spared` 48. Lost with no fault: 42,749 |
| `drawn-1` | 56% | `Repaired` 21,844, `Spared` 46, `Prompt` 47. Lost with no fault: 27,217 |
| `drawn-2` | 31% | `Repaired` 15,281, `Spared` 21, `CaughtUp` 23. Lost with no fault: 40,289 |
| `drawn-3` | 17% | Kept |
| `drawn-4` | 20% | `Repaired` 991,904, `CaughtUp` 24 |
| `drawn-5` | 39% | Not proven: a machine idle enough to judge speed by |
| `drawn-6` | 30% | `Prompt` 17 |
| `drawn-7` | 16% | `Prompt` 42 |
| `drawn-8` | 18% | `SilenceTrue` 7, `Repaired` 101,922, `Spared` 1. Lost with no fault: 118,752 |
| `slow` | 1% | Kept |
| `slow`, with a key | 0% | Kept |
| `state` | 3% | `Heals` 2 |
| `state`, with a key | 26% | Kept |
| `tight-crowd` | 38% | `Undisturbed` 7 |
| `tight-crowd`, with a key | 32% | `NoHistory` 3, `SilenceTrue` 18, `Repaired` 31,570 |
| `unicast` | 2% | `SilenceTrue` 1, `Undisturbed` 3, `BehindTold` 26 |
| `unicast`, with a key | 1% | `SilenceTrue` 2, `NoStall` 1,102, `Undisturbed` 20, `BehindTold` 13, `DetourTold` 1 |

### c8b4d2e, fresh seed 3881103248

26 runs: 3 kept, 2 not proven.

| Run | Excused | Result |
|---|---|---|
| `catch-up` | 36% | `Repaired` 10,751, `Undisturbed` 480 |
| `catch-up`, with a key | 25% | `Undisturbed` 4, `BehindTold` 1 |
| `crowd` | 18% | Kept |
| `crowd`, with a key | 50% | `NoHistory` 301, `Repaired` 8,117, `Undisturbed` 1,233 |
| `medley` | 47% | `NoHistory` 1,789, `SilenceTrue` 4, `Repaired` 1,761,129, `NeverWaits` 1, `Undisturbed` 922,336 |
| `medley`, with a key | 49% | `NoHistory` 1,410, `SilenceTrue` 7, `Repaired` 978,062, `Undisturbed` 756,174 |
| `uplink` | 62% | Not proven: a machine idle enough to judge speed by |
| `tight` | 49% | `Repaired` 1,796,808, `Spared` 44, `Prompt` 44. Lost with no fault: 2,612,283 |
| `roomy` | 59% | Not proven: a machine idle enough to judge speed by, enough clear time to catch up in |
| `stop` | 47% | `Repaired` 6,133, `Spared` 48, `CaughtUp` 41. Lost with no fault: 10,478 |
| `drawn-1` | 32% | `Prompt` 23 |
| `drawn-2` | 36% | `Prompt` 23 |
| `drawn-3` | 59% | `Repaired` 12,234, `Spared` 8, `Prompt` 18. Lost with no fault: 8,785 |
| `drawn-4` | 62% | `Repaired` 1,841,810, `Spared` 14, `Prompt` 14. Lost with no fault: 95,164 |
| `drawn-5` | 63% | `Repaired` 106,264, `CaughtUp` 8 |
| `drawn-6` | 33% | `Repaired` 121,972, `Spared` 48, `CaughtUp` 27, `Prompt` 48. Lost with no fault: 508,927 |
| `drawn-7` | 27% | `Repaired` 1,761,076, `Spared` 24, `CaughtUp` 21. Lost with no fault: 2,390,589 |
| `drawn-8` | 50% | `Repaired` 3,589,330, `Spared` 25. Lost with no fault: 4,364,688 |
| `slow` | 19% | Kept |
| `slow`, with a key | 8% | Kept |
| `state` | 45% | `Undisturbed` 1,127, `Heals` 107 |
| `state`, with a key | 54% | `Undisturbed` 2,110 |
| `tight-crowd` | 35% | `NoHistory` 6, `Repaired` 7,141, `Undisturbed` 234 |
| `tight-crowd`, with a key | 22% | `SilenceTrue` 81 |
| `unicast` | 29% | `Repaired` 91,083, `Undisturbed` 6,260 |
| `unicast`, with a key | 28% | `SilenceTrue` 1, `Repaired` 23,156, `Undisturbed` 5,119, `BehindTold` 4 |

### c8b4d2e, seed 9291083

26 runs: 5 kept, 0 not proven.

| Run | Excused | Result |
|---|---|---|
| `catch-up` | 36% | `NoHistory` 1, `Undisturbed` 456 |
| `catch-up`, with a key | 24% | `Undisturbed` 639 |
| `crowd` | 53% | `NoSilentGap` 189, `NoHistory` 1,221, `SilenceTrue` 8, `Repaired` 40,882, `NoStall` 145, `NeverWaits` 1, `Undisturbed` 4,814, `BehindTold` 1 |
| `crowd`, with a key | 46% | `NoSilentGap` 133, `ExactNotice` 5, `NoHistory` 145, `SilenceTrue` 6, `Repaired` 34,576, `Undisturbed` 3,125, `Ended` 3, `BehindTold` 1 |
| `medley` | 25% | `Repaired` 507,189, `NeverWaits` 1, `Undisturbed` 327,111 |
| `medley`, with a key | 50% | `NoHistory` 937, `SilenceTrue` 17, `Repaired` 1,329,584, `NeverWaits` 1, `Undisturbed` 753,078 |
| `uplink` | 24% | Kept |
| `tight` | 30% | Kept |
| `roomy` | 47% | Kept |
| `stop` | 53% | `Repaired` 1,432,071, `Spared` 48, `CaughtUp` 26. Lost with no fault: 2,986,594 |
| `drawn-1` | 64% | `Repaired` 390, `Spared` 47, `Prompt` 47. Lost with no fault: 121,918 |
| `drawn-2` | 61% | `Repaired` 180,633, `Spared` 30. Lost with no fault: 189,431 |
| `drawn-3` | 53% | `Repaired` 119,411, `Spared` 13, `CaughtUp` 37, `Prompt` 24. Lost with no fault: 7,921 |
| `drawn-4` | 46% | `Repaired` 1,095,811 |
| `drawn-5` | 63% | `Repaired` 128,189, `NeverWaits` 1 |
| `drawn-6` | 56% | `Prompt` 48 |
| `drawn-7` | 50% | `Repaired` 7,957, `Spared` 48, `CaughtUp` 40, `Prompt` 48. Lost with no fault: 125,170 |
| `drawn-8` | 38% | `Repaired` 77,651, `Spared` 1. Lost with no fault: 99,635 |
| `slow` | 8% | Kept |
| `slow`, with a key | 3% | Kept |
| `state` | 45% | `Undisturbed` 12,403, `Heals` 226 |
| `state`, with a key | 34% | `Heals` 66 |
| `tight-crowd` | 2% | `NoHistory` 86, `SilenceTrue` 27, `Undisturbed` 26 |
| `tight-crowd`, with a key | 34% | `NoHistory` 57, `SilenceTrue` 35, `Repaired` 35,670 |
| `unicast` | 4% | `Undisturbed` 685 |
| `unicast`, with a key | 26% | `Repaired` 4,885, `Undisturbed` 2,550 |

### 689b88d, seed 9291083, all but the narrow cases

14 runs: 7 kept, 0 not proven.

| Run | Excused | Result |
|---|---|---|
| `catch-up` | 2% | Kept |
| `catch-up`, with a key | 2% | Kept |
| `crowd` | 2% | Kept |
| `crowd`, with a key | 2% | `NoHistory` 1 |
| `medley` | 1% | Kept |
| `medley`, with a key | 12% | Kept |
| `slow` | 1% | Kept |
| `slow`, with a key | 1% | Kept |
| `state` | 2% | `Heals` 3 |
| `state`, with a key | 8% | `SyncedTrue` 1 |
| `tight-crowd` | 5% | `NoHistory` 66, `SilenceTrue` 37 |
| `tight-crowd`, with a key | 6% | `NoHistory` 6, `SilenceTrue` 62, `Repaired` 7,151, `Undisturbed` 4 |
| `unicast` | 7% | `SilenceTrue` 4, `Repaired` 2,145, `NoStall` 50,272, `Undisturbed` 3,368, `BehindTold` 44, `DeafTrue` 2, `DetourTold` 1 |
| `unicast`, with a key | 1% | `SilenceTrue` 1, `Repaired` 3,855, `NoStall` 4,586, `Undisturbed` 4,637, `BehindTold` 9, `DetourTold` 1 |

### 730de3b, seed 9291083, the narrow cases

12 runs: 4 kept, 0 not proven.

| Run | Excused | Result |
|---|---|---|
| `uplink` | 47% | Kept |
| `tight` | 40% | Kept |
| `roomy` | 41% | Kept |
| `stop` | 56% | `Repaired` 19,193, `Spared` 48, `CaughtUp` 8. Lost with no fault: 98,216 |
| `drawn-1` | 36% | `Prompt` 47 |
| `drawn-2` | 42% | `Repaired` 24,930, `Spared` 21, `CaughtUp` 3. Lost with no fault: 104,757 |
| `drawn-3` | 45% | `CaughtUp` 21, `Prompt` 2 |
| `drawn-4` | 52% | `Repaired` 187,263, `CaughtUp` 6 |
| `drawn-5` | 35% | Kept |
| `drawn-6` | 25% | `Prompt` 31 |
| `drawn-7` | 15% | `Prompt` 42 |
| `drawn-8` | 3% | `Repaired` 56,199, `Spared` 1. Lost with no fault: 70,958 |

### f624a48, seed 9291083, the first runs of two new scenes

2 runs: 1 kept, 0 not proven.

| Run | Excused | Result |
|---|---|---|
| `state` | 65% | Kept |
| `unicast` | 58% | `SilenceTrue` 1, `Repaired` 306, `NoStall` 2,147, `Undisturbed` 2,907, `BehindTold` 39, `DeafTrue` 2 |

## With the earlier recovery

One at a time on 12 cores, while the other 20 were busy. From c16dce5 to d8b1a82, builds shared those 12 at times. The numbers after a rule count its breaches, which are mostly single messages at single desks.

| The bus of | Scene | Seed | Key | Excused | Slowest with no fault | Broke |
|---|---|---|---|---|---|---|
| 6b9b78c | `medley` | 190236785, fresh | no, yes | 5%, 4% | 92, 125 ms | |
| | `crowd` | 190236785, fresh | no, yes | 2%, 2% | 104, 113 ms | |
| | `rerun` | 190236785, fresh | no, yes | 17%, 19% | 95, 89 ms | |
| | `jam` | 190236785, fresh | no, yes | 1%, 2% | 115, 93 ms | |
| 60df21d | `medley` | 4232737523, fresh | no, yes | 7%, 5% | 96, 108 ms | |
| | `crowd` | 4232737523, fresh | no, yes | 2%, 3% | 118, 131 ms | |
| | `rerun` | 4232737523, fresh | no, yes | 17%, 22% | 110, 95 ms | |
| | `jam` | 4232737523, fresh | no, yes | 2%, 1% | 67, 118 ms | |
| 4beb6ad | `medley` | 3614748099, fresh | no, yes | 7%, 9% | 99, 117 ms | |
| | `crowd` | 3614748099, fresh | no, yes | 7%, 9% | 95, 117 ms | |
| | `rerun` | 3614748099, fresh | no, yes | 16%, 25% | 94, 162 ms | |
| | `jam` | 3614748099, fresh | no, yes | 2%, 1% | 95, 105 ms | |
| | `medley` | 2269216586, which had failed | no, yes | 7%, 5% | 100, 119 ms | |
| | `crowd` | 2269216586, which had failed | no, yes | 2%, 3% | 136, 148 ms | |
| | `rerun` | 2269216586, which had failed | no, yes | 21%, 26% | 86, 103 ms | |
| | `jam` | 2269216586, which had failed | no, yes | 2%, 2% | 94, 124 ms | |
| 6483f8f | `medley` | 2269216586, fresh | no, yes | 1%, 1% | 116, 119 ms | |
| | `crowd` | 2269216586, fresh | no, yes | 1%, 2% | 115, 141 ms | |
| | `rerun` | 2269216586, fresh | no, yes | 9%, 10% | 123, 156 ms | |
| | `jam` | 2269216586, fresh | no, yes | 1%, 1% | 113, **348** ms | `Undisturbed` 16, with a key |
| cd023e9 | `medley` | 559041971, fresh | no, yes | 3%, 5% | 154, 249 ms | |
| | `crowd` | 559041971, fresh | no, yes | 3%, 3% | 124, 116 ms | |
| | `rerun` | 559041971, fresh | no, yes | 10%, 9% | 122, 167 ms | |
| | `jam` | 559041971, fresh | no, yes | 2%, 2% | 107, 127 ms | |
| 8a9975e | `medley` | 340742393, fresh | no, yes | 4%, 5% | 116, 106 ms | |
| | `crowd` | 340742393, fresh | no, yes | 2%, 2% | 142, 138 ms | |
| | `rerun` | 340742393, fresh | no, yes | 12%, 22% | 129, 117 ms | |
| | `jam` | 340742393, fresh | no, yes | 2%, 2% | 181, 170 ms | |
| | `medley` | 3640294212, fresh | no, yes | 5%, 6% | 113, 108 ms | |
| | `crowd` | 3640294212, fresh | no, yes | 3%, 3% | 94, 101 ms | |
| | `rerun` | 3640294212, fresh | no, yes | 13%, 15% | 83, 122 ms | |
| | `jam` | 3640294212, fresh | no, yes | 2%, 2% | 165, 188 ms | |
| b2d166b | `medley` | 1609824458, fresh | no, yes | 5%, 6% | 141, 115 ms | |
| | `crowd` | 1609824458, fresh | no, yes | 2%, 2% | 147, 207 ms | |
| | `rerun` | 1609824458, fresh | no, yes | 11%, 19% | 133, 122 ms | |
| | `jam` | 1609824458, fresh | no, yes | 2%, 2% | 122, 208 ms | |
| | `medley` | 3139433432, fresh | no, yes | 5%, 6% | 138, 108 ms | |
| | `crowd` | 3139433432, fresh | no, yes | 3%, 3% | 101, 109 ms | |
| | `rerun` | 3139433432, fresh | no, yes | 16%, 20% | 146, 115 ms | |
| | `jam` | 3139433432, fresh | no, yes | 2%, 2% | 103, 245 ms | |
| 4a4da90 | `medley` | 443275638, fresh | no, yes | 1%, 1% | 113, 149 ms | |
| | `crowd` | 443275638, fresh | no, yes | 1%, 1% | 104, 118 ms | |
| | `rerun` | 443275638, fresh | no, yes | 8%, 9% | 126, 117 ms | |
| | `jam` | 443275638, fresh | no, yes | 1%, 1% | 98, 171 ms | |
| a3a6885 | `medley` | 1870302551, fresh | no, yes | 3%, 2% | 115, 100 ms | |
| | `crowd` | 1870302551, fresh | no, yes | 1%, 2% | 115, 119 ms | |
| | `rerun` | 1870302551, fresh | no, yes | 8%, 9% | 131, 126 ms | |
| | `jam` | 1870302551, fresh | no, yes | 1%, 2% | 125, 80 ms | |
| | | 4194939428 | no | 1% | 156 ms | |
| | `medley` | 4078586786 | yes | 5% | 111 ms | |
| ef2adbf | `medley` | 1985201903, fresh | no, yes | 1%, 2% | 48, 153 ms | |
| | `crowd` | 1985201903, fresh | no, yes | 2%, 3% | 108, 113 ms | |
| | `rerun` | 1985201903, fresh | no, yes | 12%, 15% | 110, 119 ms | |
| | `jam` | 1985201903, fresh | no, yes | 2%, 2% | 111, 101 ms | |
| | | 4194939428 | no | 1% | 141 ms | |
| | | 2623394473 | yes | 2% | 191 ms | |
| | | 3448196928 | yes | 2% | 158 ms | |
| | | 3094930699 | yes | 2% | 134 ms | |
| | | 3 | no | 1% | 174 ms | |
| | `medley` | 4078586786 | yes | 3% | 105 ms | |
| | `rerun` | 3959738547 | no | 11% | 74 ms | |
| b32ec59 | `medley` | 4194939428, fresh | no, yes | 8%, 8% | 143, 147 ms | |
| | `crowd` | 4194939428, fresh | no, yes | 2%, 2% | 123, 123 ms | |
| | `rerun` | 4194939428, fresh | no, yes | 14%, 15% | 131, 134 ms | |
| | `jam` | 4194939428, fresh | no, yes | 2%, 2% | 130, 182 ms | Without a key: `SilenceTrue` 46 |
| 443ee38 | `medley` | 4078586786, fresh | no, yes | 1%, 3% | 118, 646 ms | With a key: `Undisturbed` 97 |
| | `crowd` | 4078586786, fresh | no, yes | 2%, 1% | 145, 144 ms | |
| | `rerun` | 4078586786, fresh | no, yes | 5%, 7% | 120, 138 ms | |
| | `jam` | 4078586786, fresh | no, yes | 1%, 1% | 130, 136 ms | |
| 9b22dea | `medley` | 1978208302, fresh | no, yes | 2%, 3% | 121, 100 ms | |
| | `crowd` | 1978208302, fresh | no, yes | 2%, 2% | 62, 127 ms | |
| | `rerun` | 1978208302, fresh | no, yes | 12%, 15% | 86, 146 ms | |
| | `jam` | 1978208302, fresh | no, yes | 1%, 2% | 65, 232 ms | |
| | `medley` | 3482960788, fresh | no, yes | 2%, 4% | 122, 159 ms | |
| | `crowd` | 3482960788, fresh | no, yes | 2%, 2% | 97, 112 ms | |
| | `rerun` | 3482960788, fresh | no, yes | 9%, 11% | 112, 116 ms | |
| | `jam` | 3482960788, fresh | no, yes | 1%, 1% | 112, 170 ms | |
| d8b1a82 | `medley` | 1921948036, fresh | no, yes | 1%, 8% | 143, 109 ms | |
| | `crowd` | 1921948036, fresh | no, yes | 4%, 2% | 153, 132 ms | |
| | `rerun` | 1921948036, fresh | no, yes | 8%, 8% | 123, 119 ms | |
| | `jam` | 1921948036, fresh | no, yes | 1%, 5% | 173, 163 ms | |
| | | 2623394473 | yes | 2% | 243 ms | |
| | | 1465181527 | yes | 1% | 103 ms | |
| | | 3448196928 | yes | 1% | 99 ms | |
| | | 3094930699 | yes | 1% | 126 ms | |
| | | 1 | no | 1% | 177 ms | |
| | | 3 | no | 1% | 230 ms | |
| | | 234897836 | no | 1% | 170 ms | |
| | `rerun` | 3959738547 | no | 4% | 104 ms | |
| e124629 | `medley` | 3094930699, fresh | no, yes | 8%, 2% | 98, 110 ms | |
| | `crowd` | 3094930699, fresh | no, yes | 2%, 8% | 89, 161 ms | |
| | `rerun` | 3094930699, fresh | no, yes | 8%, 8% | 138, 107 ms | |
| | `jam` | 3094930699, fresh | no, yes | 1%, 2% | 103, 217 ms | With a key: `SilenceTrue` 9 |
| | | 2623394473 | yes | 4% | 305 ms | `Undisturbed` 7 |
| 797cf44 | `jam` | 2623394473 | yes | 14% | 178 ms | |
| | | 1 | no | 2% | 204 ms | |
| | | 3 | no | 11% | 128 ms | |
| | | 1465181527 | yes | 13% | 379 ms | `Undisturbed` 35 |
| | | 3448196928 | yes | 12% | 75 ms | `SilenceTrue` 1 |
| | | 234897836 | no | 4% | 167 ms | |
| c16dce5 | `medley` | 2623394473, fresh | no, yes | 36%, 46% | 105, 99 ms | |
| | `crowd` | 2623394473, fresh | no, yes | 16%, 18% | 121, 87 ms | |
| | `rerun` | 2623394473, fresh | no, yes | 45%, 39% | 98, 66 ms | |
| | `jam` | 2623394473, fresh | no, yes | 12%, 11% | 160, 267 ms | With a key: `SilenceTrue` 6, `Undisturbed` 1 |
| | | 1 | no | 2% | 133 ms | |
| | | 3 | no | 6% | 211 ms | |
| | | 1465181527 | yes | 18% | 166 ms | |
| | | 3448196928 | yes | 35% | 99 ms | |
| | | 234897836 | no | 26% | 68 ms | |
| | `rerun` | 3959738547 | no | 34% | 77 ms | |
| 74fc3ff | `medley` | 3959738547, fresh | no, yes | 2%, 1% | 152, 110 ms | |
| | `crowd` | 3959738547, fresh | no, yes | 1%, 1% | 113, 152 ms | |
| | `rerun` | 3959738547, fresh | no, yes | 14%, 13% | 128, 121 ms | None, but not proven without a key |
| d5de3eb | `medley` | 2622791228, fresh | no | 1% | 122 ms | |
| | | 2622791228, fresh | yes | 1% | 148 ms | |
| | `crowd` | 2622791228, fresh | no | 2% | 114 ms | |
| | | 2622791228, fresh | yes | 2% | 107 ms | |
| | `rerun` | 2622791228, fresh | no | 5% | 123 ms | |
| | | 2622791228, fresh | yes | 4% | 164 ms | |
| | `jam` | 1 | no | 1% | 176 ms | |
| 9fc0a7d | `medley` | 391515179, fresh | no | 4% | 98 ms | |
| | | 391515179, fresh | yes | 3% | 101 ms | |
| | `crowd` | 391515179, fresh | no | 2% | 148 ms | |
| | | 391515179, fresh | yes | 3% | 117 ms | |
| | `rerun` | 391515179, fresh | no | 11% | 111 ms | |
| | | 391515179, fresh | yes | 11% | 108 ms | |
| | `jam` | 1 | no | 1% | 656 ms | `SilenceTrue` 1, `Undisturbed` 28 |
| | | 3 | no | 1% | 816 ms | `SilenceTrue` 4, `Undisturbed` 433 |
| | | 1465181527, fresh | yes | 2% | 407 ms | `Undisturbed` 86 |
| | | 3448196928, fresh | yes | 2% | 336 ms | `SilenceTrue` 2, `Undisturbed` 25 |
| | `medley` | 2215715794 | no | 1% | 152 ms | |
| | | 89146 | no | 1% | 109 ms | |
| | | 7008 | no | 1% | 158 ms | |
| | | 9102 | yes | 1% | 143 ms | |
| | | 7005 | yes | 1% | 100 ms | |
| | | 9101 | yes | 1% | 94 ms | |
| | | 7003 | no | 5% | 121 ms | |
| | | 2081229406 | no | 4% | 134 ms | |
| | `jam` | 234897836, fresh | no | 1% | 362 ms | `Undisturbed` 40 |
| | `medley` | 1202726650, fresh | no | 13% | 141 ms | |

The rows with one fresh seed for every scene are one whole `make audit`, which until c830ec3 left out `jam`. The other runs from c16dce5 on have the seeds that had failed
before. d5de3eb changes only when a desk is let out of a jam's ration. The medleys that are not fresh were chosen because they had failed on 17bc7d5.

None of the 33 runs from 9fc0a7d to 74fc3ff shows a wrong message, a duplicate, a silent gap, an early expiry or mixed epochs. But `jam` broke rules on speed in
5 runs of 6, and its one pass did not show a cure. Every late message that was printed is from the first 2 s, when all desks start and half of them rewind. Not every
breach is printed. On 74fc3ff only two feeds of the three reran after most cuts, so in one `rerun` no feed was closed while it reran. It was not run again on that version.

## Before 9fc0a7d

**On 17bc7d5,** no run of 17 gave a wrong answer, but 8 medleys of 12 broke `Undisturbed`, by up to 2,027 ms, and four of them `Repaired`. Every breach that was printed
was of the busiest feed, whose publisher had no idle moments. `jam` was 1,361 ms late. On 36ac451, with 16 cores, the four medleys that were tried all failed again
(9102 with a key; 2215715794, 7008 and 89146 without), and `jam` was 1,834 ms late. On 5511d68 the slowest medley took 133 ms, and `jam` 125 to 1,303 ms.

**The earlier runs,** as passed of run, and the share of time excused. Down to 20e843a they were on 5 to 9 cores, except its last three medleys.

| The bus of | `medley` | `crowd` | `rerun` | `jam` |
|---|---|---|---|---|
| b74a518 to b465baf | 25 of 26, mostly half or more | | | |
| 749e1cc | 4 of 8 | | | |
| f81c78a | 5 of 9 | | | |
| cbfb2a2 | 5 of 5, 39-46% | | | 0 of 1, 18% |
| Just before dab5c84 | | 0 of 2, 8-29%: one was the audit's mistake | | |
| dab5c84 | | 4 of 5, 6-9%: one never applied a rule | | 0 of 1, 17% |
| 6b848da | 1 of 4, 39-44%: two were the audit's mistakes | 8 of 8, 10-31% | | |
| d62baa3 | 7 of 8, 40-47% | | | |
| 15796b4 | 6 of 10, 20-30% | 8 of 8, 19-38% | 4 of 4, 40-61% | 0 of 2, 20-25% |
| 8bdfa0e | 4 of 4, 27-30% | 2 of 2, 15-17% | 2 of 2, 33-35% | 0 of 2, 13-24% |
| 20e843a | 5 of 9, 7-38% | 4 of 4, 14-23% | 4 of 4, 37-40% | 0 of 2, 15-18% |
| 17bc7d5 | 4 of 12, 4-19% | 2 of 2, 1% | 2 of 2, 6-18% | 0 of 1, 2% |
| 36ac451 | 0 of 4, 1-2% | | | 0 of 1, 1-2% |
| 5511d68 | 10 of 10, 1-10% | 2 of 2, 2-3%, judged again | 2 of 2, 15% | 1 of 4, 1-3%, judged again |
