# Fewer and shorter heartbeats

This follows [cheaper calm desks](calm-desks.md). It makes a desk's packets and CPU follow what has changed.

## The problem

At a thousandth of `peak`'s rate, 32 cores give each of 1,080 desks 29 ms a second. The test network takes about 10 µs of that for each packet that reaches a desk.
A desk got about 1,700 packets a second and used over 40 ms. Heartbeats and beacons were half of the packets, and reading their lists was half of the protocol's time.

## 1. A digest in place of the list

Forty publishers each listed 50 streams 20 times a second, so a desk visited 40,000 streams a second to learn of 3,000 messages.
Now a list goes once a second and on request, and the other beats have a digest: each stream's newest message, and nothing else.

| Option | Why not, or why |
|---|---|
| The desk compares each list with the last | It saves the same work, but no bytes. The lists would be too long to forward (part 2). |
| A new, shorter kind of packet | An earlier trial did this. Discovery, pledges, sightings and the roll call all needed a second path, and an unknown short packet had to draw a knock. |
| **The same heartbeat, with a digest as a section** | Everything that reads a heartbeat's header is unchanged. The desk has one path for lists of any length, and its check for repeated lists is gone. |

A digest used to look back 300 ms. A desk that had lost more than that had to ask for the list, which is the wrong thing to do under overload.
So the digest of up to 256 streams looks back a whole window. That costs about three bytes for each stream that has moved, and the desk only compares two numbers for it.

Buses with at most 512 streams in all still list in every beat, since they have nothing to gain, and a list shows a changed route at once.

**The best test was to force digests on every bus** and run the protocol's 1,500 quick tests. Three failed, and each showed a fault that long lists had had all along:

- A stream that was listed while its epoch was taken for dead was never fetched, since later digests brought no news of it.
- A desk that was back from a long cut, and also lacked one name, waited 200 ms more for its list.
- An open notice could begin with messages from before the subscription.

## 2. Every other beat is left out

`Behind` comes at 250 ms. So at 50 ms it takes four lost heartbeats in a row to raise a false alarm. These rates are arithmetic, for 40 publishers, 1,080 desks and independent loss of 1%:

| Option | Packets a second at a desk | False alarms on the whole bus | |
|---|---|---|---|
| 50 ms | 840 | One in two minutes | |
| 72 ms | 555 | One in two seconds | |
| 100 ms | 420 | 45 a second | |
| 100 ms, and a desk asks for a beat that is overdue | 430 | Few | A publisher that is late would be asked by every desk, and be later still. Not built. |
| A few publishers relay all the others' beats in bundles | About 320 | Few | Desks would still handle 840 beats, and depend on the relays. Not built. |
| **100 ms, and two others forward each digest** | 420, and 40 lists | Under one in two minutes | No request, and no packet of its own. |

Publishers form a ring by epoch. One skips beats only while it hears two others forward its own, so a partition, a dead neighbour or an older release brings 50 ms back within a third of a second.
The publisher still wakes every 50 ms, so news goes out as quickly as before.

Simulated, with 27 desks and 1% loss, one run each: control packets at a desk fell from 843 to 490 a second, and their bytes stayed the same. Six workloads of faults broke no promise.
Beacons, which now go every 3 s among so many publishers, are 27 of the packets saved.

**What it costs.** A cut or a stall of 150 ms can bring `Behind`, where it took 200. A loss that no probe shows waits up to 100 ms, and not 50. The longest freeze in simulated `peak` rose from 41–58 ms to 38–100 (four seeds).
A successor's turn comes 50 ms later.

**Wrong guesses.**

- That every wait could simply be 50 ms longer. A desk that lost all multicast then got its copies after `Silent`. So a knock is put off only while other heartbeats are coming.
- That a new desk could wait for the next beat. With one loss it met a publisher after 200 ms, and its topics were `Behind` before they had begun. It now knocks at a publisher that it knows only by a forwarded beat, and a list that is asked for goes at once.
  In `desks-come-and-go` at a thousandth of the rate, that took false alarms from three seeds of four to one of six. There were none before this work.

## 3. What a desk's time goes on

A profile of real desks, about 20 to a core, is flat: no line has over 2%. Nearly every hot line is the first touch of some memory since the desk last ran.
So what counts is how many separate places a packet or a review touches, and how often a desk wakes.

| Change | What the profile showed before it, as a share of all CPU |
|---|---|
| A digest leaves unwanted streams alone. They catch up when they are taken up. | `hear_digest` fell from 2.8% to 0.8%, and 0.8% moved to other functions |
| A set of streams keeps its first 64 bits in place | Not measured alone |
| One epoch with a hole no longer brings on the work that spans all epochs, or a survey. Epochs that skip beats rest for 145 ms. | `Survey::report` fell from 0.5% to 0.2% in a calm run. It had been 1.6 to 2.2% in overloaded ones |
| A napping desk sets its standby thread's timer beyond the nap, and does not clear it | Programming the CPU's timer was 2.4% |
| No probes on quiet lanes while a crowd starts | They were 370 packets a second at each of 540 desks |

Those profiles are of one run each, with 135 to 180 desks on eight cores of a busy machine, so they show where time went and are no measure of the gain.

**Not taken: rarer reviews at a desk that naps.** A desk that is behind reviews and surveys every epoch each 25 ms, which also cuts its naps short. A trial made that 75 ms, with and without naps of up to 45 ms.
With 216 desks on eight cores of a busy machine, all six runs collapsed alike, with or without it. A later run with it did not collapse, so the machine's other work decided more than the change did.

## Together

**Real,** 540 desks on 32 cores, at a thousandth of the rate. The later rows also have other changes of the same time to requests and starts, and come from different machines, so no step's gain in CPU is shown alone.

| Build | Runs | Packets a second at a desk | Heartbeats among them | A desk's CPU, ms a second | Cores busy |
|---|---|---|---|---|---|
| Before | 3 | 1,570 to 1,810 | 710 to 870, with beacons | 37 to 43, which was all there was | 29 or more, but for one run |
| Parts 1 and 2 | 1 | 1,096 | 516 | 23.6 | 17.7 |
| Parts 1 to 3 | 4 | 1,050 to 1,100 | | 19.5 to 22 | 15.5 to 17 |

**The aim of 1,000 packets and 16 ms was missed,** and 1,080 desks still fill the cores and lose messages. What is left:

- About 540 data packets a second for 420 wanted messages, since thin streams share lanes.
- About 490 heartbeats. The regular list is a beat of its own, and each request for it brings three more.
- About 10 µs of the desk's own code for each packet, spread over dozens of places in memory. A large gain needs an epoch's state for calm packets kept together in a few cache lines.
