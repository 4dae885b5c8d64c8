# The audit, and what it found

**The problem.** The lab's checker and the scenario tests were written beside the protocol, and share its authors'
picture of it. The audit (`crates/lineside-audit`, `make audit`) was written from the documents and the public API,
without reading the protocol or that checker. Their source was opened only to explain a failure.

All figures are from real processes on kernel multicast, on one 32-core machine that was busy with other work.

**Where it stands.** None of 33 runs on the last three versions of the protocol shows a wrong message, a duplicate, a silent gap, an early expiry or mixed epochs.
On the last, 74fc3ff, `make audit` broke no rule but **ended "not proven"**: in one `rerun`, no feed happened to be closed while it reran. It was not run again. It passed on d5de3eb and on 9fc0a7d, and so, on 9fc0a7d, did
all eight medleys that failed on 17bc7d5. But **`jam` still breaks rules on speed, in 5 runs of 6**: all five on 9fc0a7d. Its one pass, on d5de3eb, does not show a cure.
The limits have been left as they are.

## A run

There are four scenes. `make audit` runs the first three, each without a key and with one, in about six minutes.

**`medley`.** Ten feeds and 25 desks run for 65 s, in namespaces on four racks, with the real window of 10 s. The feeds publish
about 22,000 messages a second, from empty to 1 MiB. Each desk loses 3%, and 1% more is lost at each feed. A seed deals
out pauses, kills, clean restarts, cuts (both ways or one), interfaces going down, 40% loss and slow ports. Each lasts
for a blink, for less than the window or for more. One rack loses its uplink, one feed crashes in a loop, one gets a twin,
one has too little memory, and one desk's packets are repeated, reordered and played again later. Four of the processes
are strangers, with another key, no key or another bus. The key, if there is one, is replaced on the way.

**`crowd`.** Three feeds of 550 messages a second reach 72 light desks through one link, with about four times the room that they need. It is cut
three times for 3 s. Between 1.2 and 2 s after each cut, feeds are killed, closed or paused, and so are some desks. Six more desks are on the feeds' side
of the link, and four of them have no fault at all, so must stay within 250 ms throughout. The counters must show a convoy.

**`rerun`.** The same, with too few groups for a convoy, so that cuts end in reruns. On 74fc3ff only two feeds of the three reran after most cuts, and we have not found out why. It passes only if the counter `reruns` shows that a
kill, a close and a pause each struck a feed, and a desk, within 2 s of the start of one.

**`jam`.** The crowd at 300 messages a second, on a link with about 1.7 times the room. It is run with `--scene jam`, and it usually fails. It was the first draft
of `crowd`, whose link we had meant to be wider.

Clients write down every call and every event, and conclude nothing. A feed's record is on disk before each `publish`.
A medley has some 1.4 million messages and 12 million deliveries. It passes only if the counters show that parity, resends,
shared catch-up, changes of lanes, full holds and a full window all happened, and every rule was applied.

**Time on a busy machine.** Generous limits would hide stalls, and tight ones would fail at random. So each client
records how long the kernel kept its threads waiting for a processor, and limits count only *clear* time: both ends
alive, running and with no fault between them. A bus that sleeps, blocks or spins gains no excuse that way. The cost is
that limits on time are looser on a starved machine, so each run prints how much it excused. Order, content, gaps and
the length of the window are never excused.

## Each promise, and its evidence

From the requirements, the README, [promises.md](../docs/promises.md), [security.md](../docs/security.md) and the API's documentation.

| Promise | Rule | What is demanded |
|---|---|---|
| 1. In order, once, whole | `InOrder`, `Genuine` | Numbers only rise, through overlapping and changing subscriptions. Topic and digest are what that epoch published |
| Streams count from 1; a refusal uses no number | `Numbered` | Of every call to `publish` |
| Only what was asked for | `Wanted` | Of every message and notice |
| 2. No silent gap, from the call to `subscribe` | `NoSilentGap` | Every owed message is delivered or named before its stream moves on or its epoch ends. That includes late topics and rewinds |
| Notices are exact | `ExactNotice`, `NoHistory` | They name published messages, with the true cause. Nothing starts over 100 ms early |
| `Silent` within 500 ms; `Back` | `SilenceTold`, `SilenceTrue` | 500 ms of the desk's running time. No false alarm, and `Back` within 1 s |
| 3. Repairable for 10 s | `FullWindow`, `Repaired` | Nothing expires a microsecond early. With 2 s of clear time in its window, a message is delivered |
| A gap stalls for the window at most | `NoStall` | 1 s more, including the known gaps of a dead publisher |
| The window is never quietly shortened | `RefusedOnlyWhenFull` | `publish` fails only near the cap, and what it took still meets `FullWindow` |
| 4. No publisher waits | `NeverWaits` | `publish` within 100 ms, `close` within 1 s |
| A desk's trouble is its own | `Undisturbed`, `Survives` | 250 ms for every message between two with no recent fault, a paused desk's host-mate included |
| A jam is rationed until its link has room, and delays only those behind it | `Undisturbed`, `Repaired`, `SilenceTrue` | The same limits, in `jam` |
| A publisher with no core to spare still mends holes and backlogs | `Undisturbed`, `Repaired` | The same limits, for the busiest feed of `medley` |
| A rerun hardly delays those who were current, and delays no `close` | `Undisturbed`, `NeverWaits` | The same limits, in `crowd` and `rerun` |
| No window held open; `held_bytes` bounds a desk | `Bounded` | By the bus's own gauges, five times a second |
| 5. Epochs are seen | `Announced` | Every life is new, and announced once, before its messages |
| Never mixed, nor revived by stragglers | `Unmixed` | Nothing after a successor, a close or an open notice |
| A crash ends openly, a close exactly | `Ended` | An open notice for each stream, or `Closed` with none |
| Twins are kept apart and reported | `Twins` | `NameConflict` for both and `has_twin` at both, within 1 s, and never for a restart |
| Without the key nobody reads or forges; keys change live; buses do not mix | `Private` | No event crosses to or from a stranger. No message is legible on a tapped cable, where without a key they are |

**Not audited here**, and resting on the tests that their documents name: clocks that drift or are set back, the bounds
on tables under forged traffic, floods and made-up desks, the envelope's construction, the report of a broken key file, `Silent` from a publisher
that is heard but does not answer, a stream that gains topics faster than the round trip, that a gap holds up only its own stream, that several
deaf subscribers of one host rejoin together, source-specific multicast, the operator's tools and the other languages. Nor is any figure for speed or
scale: the freeze of 50 ms, NAK implosion and repair storms at 1,000 desks, the shares of one packet in four and in sixteen, the 16 desks that make a jam,
and a desk's naps. No scene has a desk that must catch up *outside* a jam while one goes on.

## It can fail

`make test` hands the judge a faultless record and 41 tamperings, at least one for each rule. Four builds of the bus
were also sabotaged, and run once each with seed 5. All exited with 1.

| Sabotage | Breaches |
|---|---|
| The window is 300 ms short | `FullWindow` 15,962 |
| No notice for a gap of exactly seven | `NoSilentGap` 2,922, `NoStall` 1,592 |
| One open notice in fifty is left out, and silence takes 700 ms | `NoSilentGap` 1,022, `Ended` 90, `SilenceTold` 268 |
| A bit flips in large messages, and one size of message blocks `publish` | `Genuine` 4,469, `NeverWaits` 1 |

`crowd` fails on the bus as it was before dab5c84, with `NeverWaits` 2.

## What it found in the bus

Each has a test that fails without its fix. A seed repeats the faults but not the timing, so the tests are the replays.

| Seen | Cause | Fix |
|---|---|---|
| **A silent gap.** Two messages, published 2 and 5 ms after `subscribe` returned, never came (seed 2, with a key) | One reading of the clock served both sockets. A desk held up between them dated a welcome before it was sent, put the publisher's clock too far ahead, and began its next subscription late | Read the clock for each datagram (9e933a6) |
| **A desk deaf for good.** On a congested port it stopped hearing anything, and still heard no publisher 16 s after the port was cured (seed 3062391032, with a key) | By inference: it missed the IGMP query that follows another process's leave, and the switch forgot it. Deleting the switch's entry by hand does the same. The test network's cuts let IGMP pass, so only a slow port could show this | Join again while no publisher is heard (a6bfd71) |
| Open notices for a living publisher (seed 2, with a key) | An epoch taken for dead came back. Its welcome showed it alive before a heartbeat showed it a twin, so it "succeeded" its own successor | fefb236 |
| A dead publisher's known gaps were named only when a successor came, 26 s later (the same run) | Their stream was still waiting to be told where it began | 58a4b04 |
| Notices for messages from 14 s before a subscription (seed 2081229406, on 749e1cc) | It was made while its publisher was silent, and its start was guessed though the publisher came back. Half of this came from the fix above | f81c78a |

The silent gap appeared once, on a machine that starved the clients for 86% of the time. Three attempts to provoke it by
adding stalls to a whole run failed, and for a while we doubted the cause. `tests/held_up.rs` then reproduced it every time.

### The second audit

Repair and catch-up were then reworked, and the audit was repeated. This time the new code was read first, to aim the scenes
with a crowd. The judge still sees only the public API. Where a cause is given, it comes from the counters in the kept record and from reading.

| Seen | Cause | Fix |
|---|---|---|
| **Messages from 11.5 s before a subscription were delivered** (7003, no key) | They had waited in a paused desk's socket, and their publisher had closed without saying where to start | d4f9ed9 |
| `close` took 1.46 s (`crowd`, seed 1, on 94756f5) | It waited for a rerun, and so for subscribers. Found by reading, with a current desk that a rerun could freeze and a throttle that a pause removed | dab5c84 |
| Light desks that were 3 s behind left the lanes just as those reran (`jam`) | So few packets did not count as being behind | 8ce4882 |
| A new, healthy desk stayed 2 s behind for 7 s, and another lost 10,882 messages (7003 and 7008, no key) | Eleven desks with unrelated troubles, of 23, were taken for a jam, and all catch-up was rationed | 8ce4882 |
| Healthy desks froze for 0.4 s while their publisher ran 20 ms late (2215715794, and 89146 after the first fix) | It answered no fetch until its lanes were idle. Then it gave the turns that it spared to repeated hellos | 8bdfa0e and 17bc7d5, in part |
| A desk took 1.1 s to speed up after its port was cured, and lost 7,980 messages (89146) | A round trip left over from the full queue made each fetch long, and the pace rises once for each | 27986e0, in part |
| A publisher that could not be asked slowed a desk's other feeds (287326, 2081229406) | Its backlog took nearly all of the desk's pace | 20e843a |
| The same, with a hold of 1 MiB: 6,848 messages of a healthy feed lost (7008) | Its half-assembled message kept the room | 17bc7d5 |

### The third audit

It was repeated again after the ration for jams and the changes to a saturated publisher. Reading the new code found no panic on
hostile values, no table without a cap and no busy loop. It did find starvation, which the simulator then showed.

| Seen | Cause | Fix |
|---|---|---|
| **A jam on one rack starved a desk on another.** Cut off for 1.5 s of a 3 s window, it lost 21,790 messages, with notices. On 36ac451 it lost none (simulated, 55 desks) | Its outage counted as strain for 5 s, so it shared the ration, where small holes always go before a backlog | 9fc0a7d, which left it losing up to 19,553 behind narrower jams, and d5de3eb. Of 14 variants, none now loses any |
| The documents said that it takes half the audience to have real desks rationed | Sixteen can do it | The text (9fc0a7d) |
| `NoSilentGap` and `Ended` in `jam` (seed 1, and `Ended` alone with seed 2), on an intermediate build (ecef8e3, before it was rebased) | With seed 1, a topic was declared about 0.5 s before its feed was killed, and its name never reached a desk through the full link | None aimed at it. It has not recurred |

## The last runs

One at a time on 12 cores, while the other 20 were busy. The numbers after a rule count its breaches, which are mostly single messages at single desks.

| The bus of | Scene | Seed | Key | Excused | Slowest with no fault | Broke |
|---|---|---|---|---|---|---|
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

The first six of each version are one whole `make audit`. d5de3eb changes only when a desk is let out of a jam's ration. The medleys that are not fresh were chosen because they had failed on 17bc7d5.

**Left open.**

- **On a link with under twice the room that live traffic needs** (`jam`), healthy desks are late, and now and then call a live publisher silent for a moment.
  Every late message that was printed is from the first 2 s, when all desks start and half of them rewind. Not every breach is printed.
- A desk that catches up while another rack is jammed is rationed at first. It takes up to 0.8 s, where on 36ac451 it took 0.44 (simulated).
- A publisher whose own link is full keeps a desk that was paused 470 ms late for another, healthy feed (simulated, on 5511d68 and on 36ac451 alike).
- A desk that never gets a topic's name through a full link before its publisher dies would say nothing of it, as happened once above. The documents allow that only for a cut.
- Joining again tells the switch nothing if the host also runs a publisher or a paused subscriber.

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

**A medley on few cores flatters the bus.** All five seeds that had failed on f81c78a passed on cbfb2a2, with over a third of the time excused, and we nearly
took them for cured. Three of them failed on 17bc7d5, with 4 to 13% excused. So only rows with little excused can be compared.
Give the audit 12 cores or more, and distrust a pass on speed with over 20% excused.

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
