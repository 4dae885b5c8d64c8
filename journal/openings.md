# A start with few handshakes

This follows [many desks](many-desks.md). The protocol is in [openings](../docs/protocol/openings.md).

## The problem

With 1,080 real subscribers on 32 cores, the bus collapsed in its first second and never started. With 540 it lost nothing, but froze for 6 to 10 s.
When the cores are full a publisher gets 20 to 30 ms of CPU a second, like any desk. Each of its desks then asked it for a welcome, names and starting points, and sent it two or three reports.

An earlier trial let heartbeats vouch for each other, and still sent about one Hello for each pair of a desk and a publisher. Nobody had traced why.

## Counting by cause

A patch noted each request with the line of code that had asked for it. These are one desk's requests in the first 5 s, **real,** with 540 desks on 32 cores, `peak.toml --rate-div 1000`.
Each range is of three runs, made in turn, of one build with a switch. That build had digests and paced repeats, but not the last two parts of the next table.

| | Without openings | With |
|---|---|---|
| First hellos, sent at once | 40 | 3.4 to 4.8 |
| Their repeats | 6.0 to 7.5 | under 1.5 |
| Hellos for a token, before a first NAK or fetch | 0 | 10 to 13 |
| Reports of new lanes | 25 to 27 | 5.3 to 6.4 |
| Reports by the timer: the first, and those that measure the path again | 58 to 62 | 15 to 19 |
| Hellos to tighten a slow first answer | 5.9 to 6.5 | under 1.5 |
| **All hellos** | **151 to 153** | **48 to 54** |
| Lookups | 10 to 17 | 1 |
| Locates | 8 to 13 | 0 |
| **All requests** | **264 to 282** | **119 to 143** |
| Pages of names read | 189 to 248 | 289 to 355 |
| p99, ms | 6,144, 3,223, 1,984 | 589, 1,253, 71 |
| Longest freeze, s | 9.7, 7.0, 5.9 | 4.0, 4.7, 2.8 |
| Messages lost | 0 | 0 |

All six runs failed the lab's limit of 250 ms, and 27 of the 32 cores were busy in each. One run with openings had one violation and one without had three, of kinds that the short report did not show.
At 1,080 desks, one run each way lost 84% and 89%, while the host withheld much of the cores' time.

So **a first hello costs nearly three more.** It makes the desk a listener, which then reports its lanes, each change of them, and its round trip. That is why it pays to avoid the first, and not merely to merge the later ones.

## What each part gains

| Part | Removes, for each desk | Without it |
|---|---|---|
| Quotes, and greeting two by lot | 35 first hellos, and about 75 reports that follow from them | Nothing else helps, since names and starts are asked for with a token |
| The flag `has_crowd` in a Welcome | 26 of 38 first hellos (simulated, one run each, of 1,080 and 270 desks) | Fast publishers answered five rounds of hellos before their next heartbeat could tell of the crowd |
| Names again, while new desks come | 9 to 16 lookups, and the tokens for them | |
| `quiet_until` | 8 to 13 locates, and the tokens for them | |
| A request waits for its token at one place | Nothing is guessed from timers, so a hello goes only for a request that was really written | The trial asked whenever any timer was due. That is a likely cause of its hello for each pair, by reading |
| No report of lanes or of trouble until the first is due | 20 reports of lanes. A passing `Behind` at the start drew 5 more (simulated) | |
| A sighting of a publisher that is heard starts no search | Knocks: 3.7 to 2.6 (simulated, slow desks, one run each) | |
| Holding hellos back for 600 ms, and not 100, while no crowd has shown | With hellos 150 ms late, 300 desks greet under half of 16 publishers (fake clock). No gain was seen on real processes | 180 desks of slow publishers released 37 of their 40 hellos before any publisher had read 64 (simulated) |

## At 1,080 desks

**It still collapses.** Six real runs of 6 s on 32 cores, with the later changes to heartbeats, maps and the test network, lost 26 to 74% of their messages. Three had the last part above and lost 70, 53 and 26%. Three lacked it and lost 62, 74 and 37%.
The order follows how much time the host withheld more than it does the build.

Requests are no longer the cause: a desk sent 22 to 40 hellos in 5 s. Interrupts took 11 to 17 cores, and the test network's bridges dropped 3.6 to 5.1 million packets. Desks were 0.5 to 2.3 s behind their sockets, so they were still joining lanes 4 s after the feeds began.

## Other ways to the same proof

| Option | Verdict |
|---|---|
| A Welcome lists the other publishers that have answered its sender, with their clocks | One exchange, and it proves their addresses too. But the desk must then reckon backwards along that publisher's clock, which is unsafe if the clock has stood still. The answer is also ten times as long as its request, so it needs a token first. Not built |
| One quote a heartbeat, in the existing sighting | No new list. By arithmetic it takes about eight beats to reach forty publishers, against three. Not built |
| Every desk greets the same two publishers | Their counts would show the crowd at once, but those two would have the whole storm. Not built |
| Echo the desks' nonces by multicast | [Rejected before](many-desks.md#rejected): 14 times the deliveries |
| Quotes in every heartbeat, for good | It would help only a desk that joins a running bus. That desk has missed messages while it joined, so it needs a token anyway. Quotes are sent for 5 s only |

## Wrong guesses

- **That a desk could learn of the crowd from heartbeats alone.** See the table.
- **That a desk which missed the names can tell so from the time when they last went.** About one pair in 250 had lost the first heartbeats too, waited for a repeat that nobody had asked for, and was `Behind` on `>`. Now the publisher says whether it will repeat them.
- **That names could go every 200 ms while desks lack them.** On full cores, repeated hellos kept that going, and each desk read 481 pages in 5 s. The time between now doubles.
- **That greeting the first two that are heard is by lot.** Desks that start in one instant all chose the same two, so no other publisher repeated its names. A desk that arrives in a crowd now listens for 100 ms first.
- **That later welcomes spoil the quotes that wait in a slow desk's socket,** since they move its proof forward. Keeping the first proof as well changed nothing measurable (18.3 against 18.6 of 40 vouched for, simulated), and was taken out.
- **That three tests of the guards were sound.** They passed with the guards removed, since the tape had no names, or a later Welcome refused the quotes for another reason. Each guard was then removed in turn until its test failed.

## What it costs

- A desk that starts alone during an opening, before anything is published, takes 200 to 400 ms to be live (fake clock), where one heartbeat used to be enough. It may be `Behind` on `>` for a moment.
- For 25 s a publisher knows only some of its desks. `top` shows too few, and a receipt does not count a desk that crashed or was cut off before it reported.
- Lanes then state too few listeners, so more losses pass for shared and are resent by multicast. In the runs above resends rose from 121–147 to 326–511 a desk, while parity fell from 310–575 to about 150.
- The first repair from each publisher takes two round trips. In `crash-loops` with 216 desks, p99.9 rose from 0.9 to 1.5 ms (simulated, one run each), and desks sent half as many packets.

## What it does not do

- **A desk that joins a running bus still greets every publisher.** That holds for a thousand that join together, which was not run on real processes. With the same handshakes on many machines, 1,080 desks that started with their publishers [knew them all within 0.42 s](where-the-time-goes.md).
- **The Locate with no token stays.** It saves messages when a publisher that is already running [takes seconds to answer](bugs/a-slow-publisher-is-never-followed.md), and an opening does nothing for that.
- Members, routed publishers and desks on two LANs keep the handshake.
