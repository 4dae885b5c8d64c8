> Superseded by [one judge of real processes](one-outside-judge.md). The crate described here has been deleted.

# The audit, and what it found

**The problem.** The lab's checker and the scenario tests were written beside the protocol, and share its authors'
picture of it. The audit (`crates/lineside-audit`, `make audit`) was written from the documents and the public API,
without reading the protocol or that checker. Their source was opened only to explain a failure.

All figures are from real processes on kernel multicast, on one 32-core machine that was busy with other work.
Every run is listed in [audit-runs.md](audit-runs.md), and every change to the judge or to a fault test in [audit-reviews.md](audit-reviews.md).

## Where it stands

**[The audit failed](audit-runs.md),** and has since been [folded into `outside/`](one-outside-judge.md). The rest of this section is of the first recovery, two designs ago.

| | |
|---|---|
| Wrong answers | None in the 223 runs since 9fc0a7d: no wrong message, duplicate, silent gap, early expiry or mixed epochs. Reading found [a silent gap](#the-fifth-audit) that no scene aims at, which 443ee38 closed |
| The last `make audit` | Passed, all 8 runs, on 6b9b78c (fresh seed 190236785, once). The slowest message with no fault took 125 ms of 250. Up to 5% of the time was excused, but 17 and 19% in `rerun` |
| The three before | Passed on 60df21d (fresh seed 4232737523, 131 ms) and twice on 4beb6ad, once each: the seed that had just failed (2269216586, 148 ms, and 124 in the run that failed) and a fresh one (3614748099, 162 ms). Four of their six runs of `rerun` had 21 to 26% excused, which is too much to trust on speed |
| Before those | **Failed,** in one run of 8, on 6483f8f, whose bus is that of 8a9975e (fresh seed 2269216586, once). In `jam` with a key, 16 deliveries were late, by up to **348 ms** where 250 are allowed. The two that it named were published 1.7 s into the run. A seed does not repeat the timing, so the later pass does not prove a cure |
| Before that | Passed, all 8 runs, on cd023e9 (fresh seed 559041971, once). But the slowest message with no fault took **249 ms of 250,** in `medley` with a key, and why is not known. In the other runs it took 167 at most. 2 to 10% of the time was excused |
| The seven before that | Passed on 8a9975e (3640294212, 188 ms, and 340742393, 181 ms, with too much excused in one `rerun`), b2d166b (3139433432, 245 ms, and 1609824458, 208 ms), 4a4da90 (443275638, 171 ms), a3a6885 (1870302551, 131 ms) and ef2adbf (1985201903, 153 ms) |
| The two before those | **Failed,** each in one run of 8: on 443ee38 by being late in `medley`, and on b32ec59 with false `Silent`s in `jam`. Each led to [a fix](#the-sixth-audit) |
| Seeds that had failed | Those two pass on a3a6885, once each. 1 and 5% was excused, and the slowest took 156 ms. Four more of `jam` and one of `rerun` passed on ef2adbf. None has been run since |

No limit has been changed to make a run pass.

**Left open.**

- **A publisher that crashes in its first 8 ms is never announced,** and what it had accepted gets no notice. It is 24 ms or more at a desk that is 2 ms away or loses a packet ([fake clock](#the-twelfth-audit)).
- The collapses of a narrow link after [a cut of 1.4 s](#the-ninth-audit) or [longer](#the-tenth-audit) have since been [worked on](thrift.md). No scene aims at them, and the audit's simulations were not repeated, for this item or the next two.
- **A crowd behind a nearly full link may never get over a cut,** as [before](narrow-links.md). If every host's link is narrow, desks that were never cut off lose messages too. That breaks the fourth promise,
  even where a publisher's link has twice the room. Behind 4 MiB of queue on links of 15 Mbit/s or less, messages or notices can also come after their deadline, and [more do](#the-ninth-audit) than on b5ed16a (simulated).
- A crowd that comes back from a cut of 7 or 8 s, on a path that is 80 or 100 ms longer, loses up to 382 messages a desk, with notices. Behind 400 ms, desks that catch up say `Silent` again and again (fake clock).
- **The audit still fails on speed now and then.** Of the last twenty whole audits, five failed. `jam` has failed 2 runs of 49 since d8b1a82, and four of the passes took 230 ms or more.
  It failed 5 of 16 on the three versions before that, and one of those failures has no fix aimed at it.
- Two parts of b32ec59 have no test of their own: that a desk which pulls gets its live topics first, and that a fetch for history ends after 40 ms.
- A desk whose kernel is slow to let it rejoin hears only publishers under 3 s old meanwhile, and none if joins are refused. That is a stated limit of the second promise.
- The record that a starving fetch is sent each 150 ms is outside every ration, and so is one that a desk begs for. No scene shows what that costs with 1,000 desks.
- A desk that catches up while another rack is jammed is rationed at first. It takes up to 0.8 s, where on 36ac451 it took 0.44 (simulated).
- A publisher whose own link is full keeps a desk that was paused 470 ms late for another, healthy feed (simulated, on 5511d68 and on 36ac451 alike).
- **Another silent gap remains, as a stated limit** of the second promise, and no scene aims at it. A desk says nothing of a topic whose name never came if it wanted no other
  topic of that epoch.
- Joining again tells the switch nothing if the host also runs a publisher or a paused subscriber.

## Each promise, and its evidence

From the requirements, the README, [promises.md](../docs/promises.md), the other documents and the API's documentation.
*Clear* time is explained [below](#a-run).

| Promise | Rule | What is demanded |
|---|---|---|
| 1. In order, once, whole | `InOrder`, `Genuine` | Numbers only rise, through overlapping and changing subscriptions. Topic and digest are what that epoch published |
| Copies, reordering and recordings change nothing | `InOrder`, `Unmixed` | The same, at a desk whose cable is meddled with |
| Streams count from 1; a refusal uses no number | `Numbered` | Of every call to `publish` |
| Only what was asked for | `Wanted` | Of every message, and every notice that names a stream. After `unsubscribe` nothing comes but through trouble, and a message must be older than the call |
| 2. No silent gap, from the call to `subscribe` | `NoSilentGap` | Every owed message is delivered or named before its stream moves on or its epoch ends. That includes late topics, rewinds, and what was 250 ms old when its topic was dropped |
| Notices are exact | `ExactNotice`, `NoHistory` | They name published messages, with the true cause. Nothing starts over 100 ms early |
| Topics whose names never arrived are told of, as the stream `>` | `ExactNotice`, `Unmixed` | The epoch is over, has a twin, was cut off for a window or fell silent unannounced (under a key, only as another publisher could see), and may have a wanted topic that the desk was told nothing of. It is demanded for a topic, or a whole life of 200 ms or more, that had under 500 ms of clear time. It stands in for no other notice, nor for `Silent` |
| `Silent` within 500 ms; `Back` | `SilenceTold`, `SilenceTrue` | 500 ms of the desk's running time. No false alarm, and `Back` within 1 s |
| 3. Repairable for 10 s | `FullWindow`, `Repaired` | Nothing expires a microsecond early. With 1 s of clear time in its window, a message is delivered |
| A gap stalls for the window at most | `NoStall` | 1 s more, including the known gaps of a dead publisher |
| The window is never quietly shortened | `RefusedOnlyWhenFull` | `publish` fails only near the cap, and what it took still meets `FullWindow` |
| 4. No publisher waits | `NeverWaits` | `publish` within 100 ms. `close` lasts until the last message has left the window, and at most 500 ms more, whatever the desks do |
| A desk's trouble is its own | `Undisturbed`, `Survives` | 250 ms for every message between two with no recent fault, a paused desk's host-mate included. A fault is recent for twice its length and a second, or a window at most |
| There is no server, and nothing to fail over | `Undisturbed` | Only clients run, and the same limit holds while any others die |
| Desks that start together and rewind do not delay the rest | `Undisturbed`, `SilenceTrue` | The same limits, in the first seconds of `crowd`, `rerun` and `jam`. A subscription is held to the 250 ms once it is as old as its rewind |
| A desk that pulls gets its live topics ahead of its history | `Undisturbed` | The same limit, for a topic added with no rewind to a desk that is still rewinding. Only some seeds of `medley` deal that out, such as 4078586786 with a key |
| A desk that is rationed, alone or in a convoy, is sent enough not to call its publisher silent | `SilenceTrue` | No false alarm, in `jam` |
| A jam is rationed until its link has room, and delays only those behind it | `Undisturbed`, `Repaired`, `SilenceTrue` | The same limits, in `jam` |
| A publisher with no core to spare still mends holes and backlogs | `Undisturbed`, `Repaired` | The same limits, for the busiest feed of `medley` |
| A rerun hardly delays those who were current, and delays no `close` | `Undisturbed`, `NeverWaits` | The same limits, in `crowd` and `rerun` |
| No window held open; `held_bytes` bounds a desk | `Bounded` | By the bus's own gauges, five times a second |
| 5. Epochs are seen | `Announced` | Every life is new, and announced once, before its messages |
| Never mixed, nor revived by stragglers | `Unmixed` | Nothing after a successor, a close or an open notice |
| A crash ends openly, a close exactly | `Ended` | An open notice for each stream, or `Closed` with none, not even for `>`, if the close could be heard for 300 ms. `Closed` comes within 1 s of the last message or notice, and does not wait for the linger |
| Twins are kept apart and reported | `Twins` | `NameConflict` for both and `has_twin` at both, within 1 s, and never for a restart |
| An open notice of a living publisher | `ExactNotice` | Only after a window in which it was cut off or stopped. Loss, a slow port and a slow or paused desk are no cause |
| Behind a narrow link, from 1.3x | `Spared`, `CaughtUp`, `Prompt` | [Below](#the-narrow-family) |
| A message carries its age, which errs old | `NeverYounger`, `LittleOlder` | Never below the true age, and nothing excuses that. At most 50 ms above it, beside queues and starvation |
| `Behind` whenever the bus cannot show that all of a topic was handed over up to 250 ms ago, also while nothing is delivered | `BehindTold` | Whenever an owed message is that late, or the publisher has been out of reach so long, `Behind` stands for the topic or for `>`. It may take 50 ms of running time, and the application's work on one message. A topic is taken for known as in promise 2 |
| Warnings overtake messages | `WarnedFirst` | A poll that is called when a message is already 250 ms old does not hand it over unwarned. Nothing excuses that |
| `Current` when that ends; a quiet topic stays current | `BehindTrue`, `Alternating` | `Current` within 1 s of the trouble's end, in `medley` and `slow`. In `slow`, no `Behind` without a cause. The two alternate, and unsubscribing forgets a topic |
| The application can ask how fresh a topic is | `AnswerTrue` | Asked every 10 ms in `slow`. The lag is never below the true one, and from 250 ms it is called behind |
| `Silent` is never said of a publisher whose packets lie unread | `SilenceTrue` | In `slow`, a desk's own slowness or pause is no cause for it |
| A desk that hears nobody for half a second, or only another key, is told | `DeafTold`, `DeafTrue` | `Deaf` within the same 50 ms. `OtherKey` within 1 s, and only where there is one. `Hearing` within 1 s |
| All five, and freshness, hold without multicast and through a tunnel | All of the above | The same limits, in `unicast`. The end of multicast or of long packets counts as a fault for its first second only, and never at a desk with `peers` |
| `Unicast` within a second; `Multicast` | `DetourTold` | 1 s of running time with no other fault. `Multicast` within 2 s |
| A map in step is one that its complete publisher had, and never an earlier one | `MapTrue` | After every `InStep` and every numbered change, all keys and values, by digest. A removed stream has no keys left |
| Every change once and in order, or `OutOfDate` | `EveryChange` | At every watcher but a live map |
| A stream that is not `Stale` lags by under 275 ms, and so does what a lookup calls live | `StaleTold`, `LookupTrue` | After every poll, and five times a second. A dead publisher's map lags from its death. Nothing excuses either |
| `Synced` means all are in step | `SyncedTrue` | It names all that are expected or on the screen, and each has every topic that it had when complete, all of one life |
| A desk gets the state, and its trouble is its own | `Heals`, `Undisturbed`, `NeverWaits`, `Bounded` | Every stream is live within 5 s of clear time. Changes take 250 ms at most with no fault, `put` 100 ms, and snapshots take no room in the window |
| Without the key nobody reads or forges; keys change live; buses do not mix | `Private` | No event crosses to or from a stranger. No message is legible on a tapped cable, where without a key they are |

## Not audited here

These rest on the tests that their documents name.

| | |
|---|---|
| Figures for speed or scale | The freeze of 50 ms; NAK implosion and repair storms at 1,000 desks; the shares of one packet in four and in sixteen; the 16 desks that make a jam; a desk's naps; the 150 ms before a new epoch; that one repair serves many desks; the cap on each desk's part in repairs and parity; the rate that new desks' history shares; the 150 and 35 ms after which a starving fetch is fed, and the 200 after which a desk begs; the 1.5 s after which a delay is the path's length; the half second of a rationed fetch; that a new publisher or topic sets off no questions; brisker heartbeats while many fetch history; that lanes which make room add only 10 ms, and only until 5 s after the queue |
| Gaps and silence | That a gap holds up only its own stream; `Silent` from a publisher that is heard but does not answer; a stream that gains topics faster than the round trip; an epoch of under 200 ms that a desk never met, such as [one that crashes in its first few milliseconds](#the-twelfth-audit) |
| Faults that no scene has | Clocks that drift, sleep or are set back; a desk that must catch up *outside* a jam while one goes on; a *running* desk that rewinds; a desk that hears everything but the catch-up group; a path that becomes longer for good, or unsteady, and that a ration which makes no difference is lifted; a queue of seconds; that a light crowd stays on the lanes unless its hole grows, and that lanes drop their parity when most desks are behind a queue; how soon new desks get their history, short of 2 s; several deaf subscribers of one host rejoining together; a kernel that holds up a join, and hearing new publishers meanwhile; a full table of epochs or names |
| Attack | Floods, made-up desks, and the bounds on tables under them; reflection, and one address's share of a publisher; the envelope's construction; that a key is never printed; the report of a broken key file; the counters of refused datagrams |
| The wire | That no datagram is fragmented, no subscriber multicasts, and the bus keeps to its groups; that versions ignore each other; routers and source-specific multicast |
| State | Twins; two publishers of one topic; `forget`, `unwatch` and overlapping watches; `status`; `state_bytes`; that `Unsynced` comes; the C, Python and Java calls, which wrap the Rust ones that are audited |
| Unicast | `unicast_budget` and `OverBudget`; NAT; names that change; several publishers on a host; that a tunnel costs only *half* a second |
| Other ways in | Threads that share a publisher, or none that calls it; that a subscriber does no work unless polled; foreign event loops and limited batches; Python and Java; the freshness query in C; that `top`, `stat` and the metrics agree with `Behind`; other values of `behind_after`; the operator's tools; running as an ordinary user; the README's two commands |

## A run

`make audit` runs seven scenes, each without a key and with one, and then [the narrow family](#the-narrow-family), in about 22 minutes.
`SCENE=slow` or `CASE=uplink` runs a part. Feeds linger by default, so a closed life overlaps its successor, and the desks outlast the feeds by 13 s. The program needs only `ip`, `bridge`, `tc` and `nft` beside it, and keeps up to 0.6 GB of records for a narrow case that fails.

**`medley`.** Ten feeds and 25 desks run for 75 s, in namespaces on four racks, with the real window of 10 s. The feeds publish
about 22,000 messages a second, from empty to 1 MiB. Each desk loses 3%, and 1% more is lost at each feed. A seed deals
out pauses, kills, clean restarts, cuts (both ways or one), interfaces going down, 40% loss and slow ports. Each lasts
for a blink, for less than the window or for more. One rack loses its uplink, one feed crashes in a loop, one gets a twin,
one has too little memory, and one desk's packets are repeated, reordered and played again later. Four of the processes
are strangers, with another key, no key or another bus. The key, if there is one, is replaced on the way.

**`crowd`.** Three feeds of 550 messages a second reach 72 light desks through one link, with about four times the room that they need. It is cut
three times for 3 s. Between 1.2 and 2 s after each cut, feeds are killed, closed or paused, and so are some desks. Six more desks are on the feeds' side
of the link, and four of them have no fault at all, so must stay within 250 ms throughout. The counters must show packets on shadows.

**`catch-up`** (once `rerun`). The same on seven groups, but the harms do not go by the clock. The stage reads the feeds' records as they are written. Desks are struck as soon as
any feed's counters show it sending on shadows, and a feed 50 ms after its own do. It passes only if the records show that a
kill, a close and a pause each struck a feed, and a desk, within 250 ms of such a sample, while half of all desks lacked a message of that feed's that was over a second old. The desk must have been one of them.

**`tight-crowd`** (once `jam`). The crowd at 300 messages a second, on a link with about 1.7 times the room. It was the first draft of `crowd`, whose link we had
meant to be wider. Until c830ec3 `make audit` left it out. Its limits, timing and workload have not changed.

**`slow`.** Three feeds, of 2,500, 200 and 5 messages a second, start a second or two after 20 desks, and nothing is lost. For some seconds seven applications, one of them in C, take from 0.4 ms to 1 s
over each message, with the usual socket, a small one or a small hold. Others are paused, cut off or congested, rewind, keep changing topics or have the wrong key. One feed is paused, killed, muted and closed.

**`state`.** Four publishers make 7,500 changes a second to some 5,000 keys each, for 42 s, with the medley's losses. Two are paused, cut off, killed and closed, and one crashes in a loop. Each life loads
other values, slowly, and has a topic of its own. Of 25 desks, 12 are paused, cut off, killed or lossy, six lose their uplink together and four start late. Three have only `peers`, and seven a live map.

**`unicast`.** Four feeds with the same troubles publish 5,500 messages a second. Eight desks never have multicast, three lose it for 28 s, three are behind a tunnel for as long, and three are ordinary.
Ten of the first fourteen are also paused or cut off, and those with `peers` killed.

Clients write down every call and every event, and conclude nothing. A feed's record is on disk before each `publish`.
A medley has some 1.4 million messages and 12 million deliveries. It passes only if the counters show that parity, resends,
shared catch-up, changes of lanes, full holds and a full window all happened, and every rule was applied.

**Time on a busy machine.** Generous limits would hide stalls, and tight ones would fail at random. So each client
records how long the kernel kept its threads waiting for a processor, and limits count only *clear* time: both ends
alive, running and with no fault between them. A bus that sleeps, blocks or spins gains no excuse that way. The cost is
that limits on time are looser on a starved machine, so each run prints how much it excused. Order, content, gaps and
the length of the window are never excused.

**A medley on few cores flatters the bus.** All five seeds that had failed on f81c78a passed on cbfb2a2, with over a third of the time excused, and we nearly
took them for cured. Three of them failed on 17bc7d5, with 4 to 13% excused. So only rows with little excused can be compared.
Give the audit 12 cores or more, and distrust a pass on speed with over 20% excused.

## The narrow family

Forty-eight desks in two racks all want all of one feed: 10,000 messages a second, of 80 to 400 bytes, on 50 topics. Every client calls the C functions. There is no key and no injected loss.
`tbf` narrows one rack's uplink or the publisher's own link to a multiple of **21.2 Mbit/s.** That is what `round-1` put on the wire with no fault (`make audit CASE=calm` on its bus: 21.19, 21.20 and 21.35), and it stays fixed.
There is one fault, and the feed runs on until 2 s after the desks are due to be current. A stopped feed then publishes at once all that fell due.

Five cases are fixed, and in them the desks wait for the feed. A seed draws eight more, in which the desks join a running feed: five cuts, of one desk up to all, two stops, and one cut whose backlog cannot beat the window.
Widths go from 1.3x to 3x, and queues are 20 or 200 ms. Backlogs that need between 4 and 10 s of all the spare capacity are not drawn. That of the fixed case `long` needs 6.

| Rule | What is demanded |
|---|---|
| `Spared` | A desk with no fault is delivered every message. A publisher's stop is no fault of a desk's |
| `CaughtUp` | After a fault of length d on a link of m times the wire rate, no desk has a message over 250 ms late from 2d / (m − 1) + 1 s on. So a relapse fails |
| `Prompt` | Each desk with no fault has a p99.9 within the queue and 50 ms, or 250 ms below 1.5x. What is published between a stop and the time to be current is left out |

All other rules bind too, with three differences. `Prompt` takes the place of `Undisturbed`. A backlog that cannot beat the window is let off `Repaired`, but not what is published later. A subscription may start earlier, an age be older and `Deaf` come later, by the length of the queue.
Limits count clear time, and each figure is also printed with nothing excused. A run of any scene is not proven if over a fifth of the time was excused.

**`round-1` failed 11 cases of 12** (seed 9291083, real processes on 24 shared cores). Only a cut of all 48 desks passed. In this run the desks of the fixed cases too joined a running feed.

| Case | Link and fault | Current after (limit) | p99.9 with no fault (limit) | Lost with no fault | Excused |
|---|---|---|---|---|---|
| `uplink` | A rack's at 2x; 3 desks cut for 2 s | never (5.1 s) | 0.80 s (0.07) | 0 | 37% |
| `tight` | The publisher's at 1.5x; 4 cut for 1 s | never (5.1 s) | 7.9 s (0.07) | 3,105,402 | 7% |
| `roomy` | The publisher's at 3x; 2 cut for 3 s | never (4.1 s) | 0.71 s (0.07) | 0 | 5% |
| `stop` | The publisher's at 1.3x; it stops for 0.3 s | never (3.0 s) | 7.2 s (none) | 3,057,071 | 1% |

"Never" is while the feed ran, and what a desk still lacked when the feed closed counts as lost. With the cases as they are now, on 8 shared cores with 16 to 66% excused, ten failed, the same one passed,
and `roomy` was not proven: its two desks were never current, but 62% of the time was excused. In some drawn cases the link collapsed before the fault, from the desks' joining alone.

## It can fail

`make test` hands the judge a faultless record and tamperings of it, at least one for each rule. It does the same with a record that has a notice for `>`, one behind a narrow link, one without multicast and one of keyed state.
Four builds of the bus were also sabotaged, and run once each with seed 5. All exited with 1.

| Sabotage | Breaches |
|---|---|
| The window is 300 ms short | `FullWindow` 15,962 |
| No notice for a gap of exactly seven | `NoSilentGap` 2,922, `NoStall` 1,592 |
| One open notice in fifty is left out, and silence takes 700 ms | `NoSilentGap` 1,022, `Ended` 90, `SilenceTold` 268 |
| A bit flips in large messages, and one size of message blocks `publish` | `Genuine` 4,469, `NeverWaits` 1 |

`crowd` fails on the bus as it was before dab5c84, with `NeverWaits` 2.

## What it found in the bus

Each has a test that fails without its fix. A seed repeats the faults but not the timing, so the tests are the replays.

### The first audit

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
| `NoSilentGap` and `Ended` in `jam` (seed 1, and `Ended` alone with seed 2), on an intermediate build (ecef8e3, before it was rebased) | With seed 1, a topic was declared about 0.5 s before its feed was killed, and its name never reached a desk through the full link | A notice for `>` (c16dce5). The judge still demands the name itself within 500 ms |

### The fourth audit

It followed the rationing of new desks' history, the early join, the rounding of publishers' groups and the notice for `>`. Reading found nothing wrong in the second and third.
With the rounding, the `rerun` that had proved too little passed, with all nine reruns. The first two rows below were shown on the fake clock, with 333 messages a second and rewinds of 2 s.

| Seen | Cause | Fix |
|---|---|---|
| **One slow port froze healthy desks.** Four running desks rewound, and one had 15 ms of delay of its own. Another, live topic of the other three stood still for 2,020 ms, where before it was 10 | One desk's queue put everybody's history on a trickle, and whatever else they lacked waited behind it | 797cf44: 10 ms again. Twelve or more *new* desks take 0.5 to 0.9 s to be current |
| Seven false `Silent`s at five healthy new desks, beside two slow ones. Then six in `jam` (2623394473, with a key) | The trickle left some desks with no answer for too long. In `jam` that is inferred | 797cf44: none on the fake clock |
| A made-up time of subscription would have held a place among the rewinders for good | A time in the future never grew old. Found by reading | 797cf44 |
| A subscription with no rewind waited 267 ms (the same run of `jam`) | By inference: its desk was still rewinding another, and one fetch asks for both | e124629 |
| 35 messages were late, by up to 379 ms, 2.3 s into `jam` (1465181527, with a key, on 797cf44) | By inference: history that had been held for 2 s was let go at once. One feed sent 338 packets of it in 200 ms, and another then got 883 NAKs in as long | d8b1a82 |
| One false `Silent`, 2.5 s after a cut (3448196928, with a key, on 797cf44), and nine more on e124629 (3094930699, with a key) | By inference: in a jam, a desk's turn can take longer to come than its patience lasts | d8b1a82 |
| Seven messages were late, by up to 305 ms, as desks started (2623394473, with a key, on e124629) | Not known. The one that was printed was at a desk with no rewind, which took 149 ms to meet the feed | None aimed at it. The seed took 243 ms on d8b1a82 |

### The fifth audit

It followed the spare group (51b2064) and the new files for requests and fetches (0af14ab). Reading found nothing wrong in the second, nor in how the first counts its groups or repeats its packets.

| Seen | Cause | Fix |
|---|---|---|
| **The silent gap that 51b2064 was to close is still there** on 9b22dea. A desk that was kept out of the control group got nothing of a short epoch, and no notice | `Multicast::settle` builds the socket's filter from the groups that are *wanted*, at once, while the join waits on its thread. So the host is in group 1 alone, and the filter passes the control group alone | 443ee38 |

It was found by reading, and shown with `lineside sub` and `lineside pub` in two namespaces. A preloaded `setsockopt` held the subscriber's third join, its return to the control
group, until 5 s, and one message was published at 2.5 s. It was missed in 2 runs of 3. It came in the run with no hold, and in the run with the hold but no filter. The filter does pass
group 1 for 80 ms every 2 s, which would explain the third run. The test in `held_up.rs` cannot see this: its stand-in drops the changes before they reach the filter.

On 443ee38 the same probe delivered the message in 10 runs of 10: five with the return to the control group held up, and five with the join of group 1.

### The sixth audit

It followed that fix, and was repeated after each of the two below. Each whole audit had a fresh seed, and was run once.

| Seen | Cause | Fix |
|---|---|---|
| 97 messages were late, by up to 646 ms (`medley`, 4078586786, with a key, on 443ee38). Those printed were of a topic that a rewinding desk had added with no rewind | History's rate stayed far below that of a feed that had just started, and the desk's live topics waited behind its history | b32ec59 |
| 46 false `Silent`s, after a cut (`jam`, 4194939428, no key, on b32ec59) | A rationed convoy sent so few packets that a few drops starved all its members | ef2adbf |
| **A desk that hears everything but the catch-up group says `Silent`, and then `Back`** (on ef2adbf, by reading) | The record that feeds a starving member of a convoy used to go by unicast. It now goes only to the group, and the desk finds that it is deaf only as its fetches end | 28f7709 |

Reading ef2adbf found no wrong answer, busy loop or unbounded traffic. The last row was shown on the fake clock, with the workload of
`a_convoy_that_is_held_back_on_a_lossy_link_is_not_taken_for_silence`: 20 new desks rewind, and all but catch-up is delayed. In place of that test's losses, some desks lose
all multicast catch-up, from the moment they subscribe. These are the desks that said `Silent` within 2.5 s:

| Delay | The bus of | None deaf | 1 deaf | 5 deaf | All 20 deaf |
|---|---|---|---|---|---|
| 15 ms | b32ec59 | 0 | 0 | 0 | 8 |
| | ef2adbf | 0 | **1** | **5** | **20** |
| 40 ms | b32ec59 | 0 | 0 | 5 | 20 |
| | ef2adbf | 0 | **1** | 5 | 20 |

With 15 ms, every desk had all 2,861 messages after 6.5 s. With 40 ms, both versions were far behind by then: on ef2adbf desks had 531 with none deaf, and at most 154 with five deaf
(561 and 108 on b32ec59). That delay stays however little is sent, unlike a real queue's. The runs were not followed further.

### The seventh audit

It followed a3a6885, which [lifts the ration](jam.md#what-we-got-wrong) from a path that has only become longer. That changes when a ration ends, and nothing of what is delivered or told.
Reading found no wrong answer. Its test was then run on the fake clock with other delays, once each. Twenty desks rewind, and 4,700 messages are published in all.

| Delay | Desks that got everything | Desks with notices of expiry | Fewest messages delivered or named |
|---|---|---|---|
| 15, 40 or 120 ms | 20 | 0 | 4,700 |
| 40 ms, with five desks deaf to the catch-up group | 20 | 0 | 4,700 |
| **80 ms** | 0 | **20** | 1,502 |
| **200 ms** | 0 | **20** | 1,461 |

So the cure is partial. By reading, a delay of 160 ms or more is a strain of 80% or more, which `jam.rs` never excuses. Why 80 ms fails is not known. These delays were not tried on earlier versions.

### The eighth audit

It followed the changes for [long paths and narrow links](narrow-links.md). One reader checked them half way, on 4a4da90, and another on b2d166b. Reading found no wrong answer, and nor did
any run below, or 110,000 new seeds of the swarm on b2d166b. The table is simulated, or from the fake clock where it says so. A simulated run *loses* if over 2,000 pairs are
lost, not counting desks on slow ports.

| Found on 4a4da90 | b5ed16a, before the changes | 4a4da90 | b2d166b |
|---|---|---|---|
| A deep queue at each publisher, and a cut of 6 s: runs of 12 that lose | 8 | 7 | **0** |
| A site of 40 behind 25 Mbit/s, with five slow ports on another rack, and a cut of 2 s | 9 | 12 | 5 |
| The same with a cut of 0.3 s | 12 | 12 | 4 |
| A path 120 or 150 ms longer, with 1% loss: runs of 24 with a false `Silent` (fake clock) | 1 | 18 | **0** |
| A cut of 7 s, a delay that swings to 80 ms, and five desks deaf to the catch-up group: the most that a desk lost in 6 runs (fake clock) | 7,704 | 21 | 382 |
| A cut of 8 s, and 100 ms more each way (the same) | 7,627 | 0 | 361 |

With no slow ports and a cut of 2 s, the site loses in 5 runs of 12, and on b5ed16a in 4. What [the seventh audit](#the-seventh-audit) found is cured: no desk loses anything at 15, 40, 80, 120 or 200 ms.
So is the last row of [the sixth](#the-sixth-audit): none says `Silent`, with 1, 5 or 20 deaf.

**Random scenes, on both versions.** In 394 simulations of a crowd that is cut off behind a narrow link, both b5ed16a and b2d166b lost in 56, b5ed16a alone in 30, and b2d166b alone in 5. The checker
found `Late` in 10 and 7 of them, and nothing else. In 200 cases on the fake clock, both lost in 21, b5ed16a alone in 13, and b2d166b alone in one (ten messages a desk at most, after a cut of 9.5 s).
Those 5 were then run with 12 seeds each. Three lose on both versions. **Two are new:**

| Runs of 12 that lose | Room | b5ed16a | b2d166b | b2d166b, with `BEHIND_IN_JAM` at 1 |
|---|---|---|---|---|
| 64 desks behind 25 Mbit/s, cut off for 0.1 s | 1.5 times | 0, current after 0.3 s at most | **11** | 0 |
| Four publishers on 15 Mbit/s each, and 64 desks cut off for 0.2 s | Twice | 0, current after 0.7 s at most | **7**, at healthy desks too | 0 |

Room is the link's rate over what the busiest publisher sends with no cut. The cause is the rule of ac18672, that in a jam a quarter of the usual backlog takes a desk off the lanes. It cures a cut
that is near the old threshold, and by inference makes the same trouble near the new one. At 30 Mbit/s the first still loses in 1 run of 6. At 40 it does not, nor the second at 20.
`narrow-site.toml` at 30 Mbit/s also loses, with one of seeds 1 to 20 (10), and at 40 with none. For `lineside-lab sim`, the second row is:

```toml
seed=2
duration_s=25
network={delay_us=100,host_gbit=0.015,buffer_kib=256}
feed=[{name="position",publishers=4,racks=[0,0],topics=16,rate=4000}]
desks=[{name="site",count=64,racks=[1,1],topics=12,interest="uniform"},{name="sick",count=1,racks=[3,3],topics=16},{name="healthy",count=6,racks=[4,4],topics=12,interest="uniform"}]
fault=[{kind="link",on="desks",dir="both",loss=0.001},
{kind="link",on="sick",gbit=0.002,buffer_kib=64,at_s=0.2},
{kind="link",on="racks",pick=[1,1],dir="both",loss=1,at_s=3,for_s=0.2}]
```

And the first:

```toml
seed=2
duration_s=25
feed=[{name="position",publishers=1,racks=[0,0],topics=16,rate=4000}]
desks=[{name="site",count=64,racks=[1,1],topics=12,interest="uniform"},{name="sick",count=1,racks=[3,3],topics=16},{name="healthy",count=6,racks=[4,4],topics=12,interest="uniform"}]
fault=[{kind="link",on="desks",dir="both",loss=0.01},
{kind="link",on="racks",pick=[1,1],gbit=0.025,buffer_kib=64},
{kind="link",on="racks",pick=[1,1],dir="both",loss=1,at_s=3,for_s=0.1}]
```

### The ninth audit

It followed 8a9975e, which keeps a crowd of light desks on the lanes while a short hole is mending. That changes how a desk gets messages, and nothing of what it delivers or tells.
Reading found no wrong answer, and nor did 20,000 new seeds of the swarm. All that follows is simulated, and *loses* means what it did above.

**Both cases above are cured, but the trouble has moved again,** to a cut of 1.4 s. By inference, that is the new bound on a hole that desks stay with, and some stay while others leave.

| Runs that lose | Cut | b5ed16a | b2d166b | 8a9975e |
|---|---|---|---|---|
| 64 desks behind 25 Mbit/s | 0.1 s | 0 of 24 | 23 | **0** |
| | 0.4, 0.7, 1, 1.2, 1.3, 1.5 or 1.7 s | 0 of 42 | 1 | 0 |
| | **1.4 s** | 0 of 12 | 1 | **8** |
| The same at 30 Mbit/s | 1.4 s | 0 of 6 | 0 | 1 |
| The same at 40 | 1.4 s | 0 of 6 | 0 | 0 |
| Four publishers, and every host on 15 Mbit/s | 0.2 s | 0 of 24 | 14 | **0**, but one run is late for 25 s |
| | 0.4 or 0.7 s | 12 of 12 | 11 | 6, at healthy desks too |

To see it, put `for_s=1.4` in the last workload above.

**New random scenes.** The design had been chosen on the eighth audit's scenes, so 200 more were drawn, with cuts of any length from 0.08 to 4 s. Both b5ed16a and 8a9975e lost in 18,
b5ed16a alone in 8, and 8a9975e alone in 2. Those two were run with 12 more seeds. One loses on both versions, in 8 and 10 runs. The other loses on neither, but is slower:
current after 3.5 to 7.7 s, where b5ed16a took 2.8 to 4.8. It has 44 desks with 3% loss behind 48 Mbit/s, five slow ports elsewhere, and a cut of 3.3 s.

The checker failed one scene of the 200, on both versions: four publishers, every host on 13.8 Mbit/s with 4 MiB of queue, 3% loss, and a cut of 0.5 s.

| With six more seeds | b5ed16a | b2d166b | 8a9975e |
|---|---|---|---|
| `Late`, in each run | 2,032 to 16,297 | 1,209 to 29,605 | **16,683 to 65,176** |
| Runs with `Unsettled` | 0 | 1 | **3** |

`Unsettled` means that the last messages of a stream were neither delivered nor named when the run ended, 12 s after its feeds did. That is a breach of the second promise as the checker reads it.
We take it for lateness and not for a gap that is skipped: no run had a `SilentGap`, and when the links were widened after 25 s, everything was delivered or named in 5 runs of 5.

By reading, 8a9975e also takes from heavy desks the rule that a quarter of the usual backlog is enough to leave in a jam. None of these scenes has a heavy desk.

### The tenth audit

It followed cd023e9, which lets such a crowd stay with a backlog of any size. Reading found no wrong answer, and the checker found no breach in the runs below.
They are simulated, on the last workload above with other values of `for_s`. Seeds count from 1.

**The cut of 1.4 s is cured, but the trouble has moved a third time,** to longer cuts, and to a wider range of them.

| Cut | Runs that lose on 8a9975e | On cd023e9 | The others are current after, on 8a9975e | On cd023e9 |
|---|---|---|---|---|
| 0.1 or 0.7 s | Not run again | 0 of 24 | | 0.2 to 1.7 s |
| 1.4 s | 8 of 12 | **0**, and 0 of 12 new seeds | 2.7 to 3.0 s | 2.6 to 3.1 s |
| 1.7 or 2 s | 0 of 18 | 0 | 2.9 to 4.0 s | 2.9 to 5.2 s |
| **2.5 s** | 0 of 12 | **4** | 3.7 to 4.0 s | 4.2 to 6.2 s |
| **3 s** | 0 of 12 | **2** | 4.3 to 4.9 s | 5.0 to 7.8 s |
| **3.5 s** | 0 of 6 | **3** | 4.9 to 5.3 s | 5.8 to 6.5 s |
| 4 s | 1 of 6 | 1 | 5.7 to 5.8 s | 6.8 to 7.3 s |
| 5 or 7 s | 0 of 12 | 0 | 6.6 to 9.8 s | 8.0 to 11.5 s |

Those ten runs lose 62,000 to 1.9 million pairs, none of them at a healthy desk. To see one, put `seed=11` and `for_s=3` in that workload.
By inference, a bound on size remains: a backlog is *mending* only if it shrinks by a fifth each second, which a given link can do only up to some size. Near that size some desks stay and others leave.

With four publishers on 15 Mbit/s each, and a cut of 0.2 or 2 s, the two versions give the same results in 12 runs of 12. None loses, but after the longer cut desks are late for 22 or 23 s.

### The eleventh audit

It followed the changes from 100678a to 60df21d: new topics on the control group, streams that begin without asking where, room for large messages, thrifty lanes, and crowds that stay on them.
Reading found no duplicate, no history, no message before its `NewEpoch`, no leak and no unbounded memory. These were tried on the fake clock, on 100678a and 4beb6ad:

| Tried | 100678a | 4beb6ad |
|---|---|---|
| 4,000 random orders of a publisher's start, a stream's first message, a subscription and two pauses of the desk, with up to 30% loss | Each stream begins exactly where it is owed | The same |
| A desk is paused for 0.9 s as it greets a publisher, and subscribes meanwhile (100 timings) | No history | The same |
| A publisher publishes and closes at once, with a `close_linger` of 0 to 500 ms | All delivered, and `Closed` | The same |
| A publisher publishes, crashes after 5, 10, 15 or 20 ms, and is restarted | `NewEpoch`, `Silent` and an open notice | **Nothing is told of that life** |
| The same after 25, 30 or 40 ms | `NewEpoch`, `Silent` and an open notice | The same |

On 4beb6ad a publisher kept its names back until its heartbeat at 24 ms, and desks did not ask for them before 36. So the stated limit of the second promise, that a desk tells only of topics whose names
have reached it, also applied on a faultless network. No lane is open that early, so neither version had sent the messages.

### The twelfth audit

It followed 6b9b78c, which sends the names at 8 ms as well. Reading found nothing wrong: a desk skips names that it knows, and no stream makes its debut twice.
The probes above were repeated. Lives of 10, 15 and 20 ms are told again, one of 5 ms still is not, and the rest hold, with no stream beginning late or over 1 ms early.

**The cure is for near desks.** One that is welcomed after the first names, or loses them, still waits for the second. On the fake clock, with lives of 1 to 100 ms:

| The shortest life that is told | 100678a | 60df21d | 6b9b78c |
|---|---|---|---|
| 0.1 ms each way | 6 ms | 24 | **8** |
| 1.1 ms | 10 | 24 | **8** |
| 2.1 ms | 14 | 24 | 24 |
| 5.1 ms | 26 | 24 | 24 |
| 10.1 ms | 46 | 57 | 57 |
| 20.1 ms | 86 | 86 | 86 |
| *With 0.1 ms and 1% loss,* lives of 500 that are not told: of 10, 20 and 25 ms | 14, 0, 0 | 500, 500, 5 | 30, 30, 0 |

Every life that was announced had its messages delivered or named, and an open notice.

### The thirteenth audit

The first of freshness, on 2137777 (`make audit SCENE=slow SEED=9291083`). No age was too young, no answer of `freshness` understated a lag, and no `Behind` was false.

| Seen | How |
|---|---|
| **A slow application is told `Behind` late,** and meanwhile is handed old messages on a topic that is still current | At 0.8 ms a message it was up to 0.2 s late, and at 20 ms, 2.7 s. A batch of notices is handled quickly, and the next batch is then a large one. At 1 s a message, the rest of the batch in hand came first |
| `Deaf` comes about 0.87 s after a cut, where half a second is promised | Every scene with a cut of that length |
| `Silent`, and `Back` 0.1 ms later, of a healthy publisher | Once in seven runs of `slow`, at the slow desk with a small socket, after a batch that took it 0.3 s |
| A topic that is declared while a desk is cut off, or far behind in its socket, is not called behind, and neither is `>` | Up to 33 s, in `medley`. Nothing of such a topic is on the screen, so the judge allows it, as it does for promise 2 |

The first three have since been [mended](freshness.md#what-the-audit-found), and the last is a stated limit.
