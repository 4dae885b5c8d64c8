# The publisher sets the pace of requests

This follows [cheaper calm desks](calm-desks.md). The aim was that 1,080 real subscribers on 32 cores lose nothing, at a thousandth of `peak`'s rate.
**That was missed.** They now lose 3.5 to 6.2%, where they lost 27 to 44%. 540 lose nothing. Those figures include the shorter heartbeats, the openings and the changes to catch-up of the same days.

## Method

Real runs were `lineside-lab run workloads/peak.toml --net multicast --rate-div 1000`, with `--desk-div` 1 or 2, on 32 AMD EPYC cores that ran nothing else, each with a fresh seed.
A patch counted each process's packets by kind and second. Trials were cut to 10 to 14 s. Unless it says otherwise, a figure is of one run, and with full cores runs differ by a factor of two or more.

## What the counts showed

**The test network's own cost.** With no protocol, 1,080 napping receivers took 8.4 cores at 600 packets a second each, 9.4 at 990, and 16 to 19 at 2,090. If each packet woke them, 600 took 23.
A bare publisher paid about 200 µs for each multicast packet, which is 17 to 30 ms a second. That is its whole share of a full machine.
So once the cores are full, publishers starve. Requests waited 0.5 to 2.4 s in their sockets.

**Why desks sent a quarter of a million fetches.** All replays of a thin feed shared one speed, which came to 10 to 50 kB a second. A loss of 1% at 1,080 desks needs about 32 kB a second of each publisher.
So a desk's one missing packet waited for its turn, and the desk went on asking: at 540 desks, 33 fetches a second brought 6 replays. Each debt also ended with an empty fetch.

**Why they left groups.** There were three causes.

- A debt that lasted 50 ms sent its desk to the shadows.
- All forty publishers moved their maps two seconds after the start, and starved ones kept moving them.
- Late joins and late publishers made lanes seem silent. Each desk then reminded the switch about 20 times a second.

Each leave or reminder draws queries, and Linux answers a query by going through all of a host's 170 groups. With the bridges' own work, IGMP took about a fifth of the machine.

**Unasked parity.** Hellos that a late publisher had yet to read passed for lost, so desks reported a full way back, and three such reports turn parity on for a lane.

## What changed, and what each gained

| Change | Evidence |
|---|---|
| Heartbeats state how long requests wait, and repeats are spaced by twice that. The wait does not count against the way back | Not run alone against the old build at full size. At 540 desks, with only short heartbeats beside it, parity fell from 91 to 40 a second at a desk, but fetches only from 33 to 29 |
| A debt of one packet of a thin feed is paid at once, with no shadows and no closing fetch | 180 desks on 8 busy cores: fetches 22 to 7 a second, lost 738 to 0, p99 7.6 to 0.8 s. At 540, fetches were 19 against 29, but that run lost ten times more, while the host withheld a tenth or more of the cores |
| Reports are held to 100 a second, and complaints to 200 | At 540, a publisher's welcomes fell from 173 a second, at a first rate of 200, to 80. Changes to catch-up came between the two runs |
| No reminders or rejoins while a publisher says that it is starved | At 1,080, reminders in the first seconds fell from about 20 a second to 1, and rejoins from up to 4 to 0. Other changes came with it, but none to reminders |
| Thin maps move in turn | At 540, leaves in the second and third seconds fell from 24 a second to between 5 and 21. It costs more unwanted data until a map's turn: 560 packets a second against 514 |
| A starved publisher's thin map stands | At 1,080, leaves after the second second were 3 to 22 a second in six runs before, and 0 to 7 in three after |
| The test network isolates desks' ports, so that bridges do not copy each membership report 70 times | nftables fell from 4.0% of the machine to between 1.1 and 1.5%. This is the lab's gain and not the bus's |

With all of them, a calm desk among 540 sends 13 requests a second and gets next to no parity.

The desk's own ration no longer pays for repeats to a publisher that has answered. Its guess at publishers' lateness is gone, and so is what it earned from data.
It remains for what no publisher can pace, such as knocks. The ration of the way back remains too, since a thin reverse link is something that a publisher cannot see.

## Wrong guesses, and what failed

- **That stating the delay would be enough.** A publisher that is prompt, and whose answers are lost, states none. So unanswered requests also back off to an interval that grows with the audience.
- **One rate for all reports.** Two congested hosts among 300 were then heard too late, and froze (simulated). Complaints have their own rate.
- **Having the publisher forgive late reports** by the delay that it had asked for. Desks that ignored the delay then kept a dead one in the count. A desk now announces its longest hold, and keeps to it.
- **Stating no delay after a close,** so that receipts are not held. That released every held report in the same 10 ms: 102 among 1,000 desks (fake clock). The delay now stands, and only a receipt is let past it.
- **Naps of 60 or 140 ms** on a very full machine. The survey of freshness still woke desks 37 to 46 times a second. With that put off too, which would make `Behind` late, they woke 19 to 24 times and took as much CPU.
  Five such runs at 1,080 lost 3 to 16%, and one without lost 10%. It was left out.
- **That a late publisher must be taught to read its socket dry,** and answer only the newest request. It did both already.

Slight debts that many desks share are still paid by unicast, one packet each. A join costs more than that.

## Where it stands

At a9671bae, 20 s, three runs each:

| | 540 desks | 1,080 desks |
|---|---|---|
| Lost | 0, 0, 0 of 4.6 million | 455,920, 539,674 and 324,536 of about 9 million |
| p50 | 9, 11, 13 ms | 9.8, 6.0, 9.3 s |
| p99 | 51, 60, 74 ms | lost |
| Longest freeze | 0.7, 1.0, 2.8 s, at the start | lost |
| False alarms | 0, 5, 0 | 51, 235, 45 |
| Other violations | none | 0.5 to 1.1 million late, and 15 to 15,892 unsettled. 72, 510 and 0 early notices. 0, 1,926 and 0 `resumed` |
| Cores busy | 16 to 17 | all |
| A desk, each second | 20 to 22 ms for 1,050 to 1,100 packets | 21 to 23 ms for 680 to 790 |

**What stops 1,080** is CPU, and no longer requests. Twice the calm load of 540 is the whole machine. The start of 540 takes about 30 core-seconds in its one second, so that of 1,080 cannot end before the feeds begin.
Joins then queue for the one lock that all namespaces share, every desk begins with a debt, and nothing is spare to pay it. The profile of a desk is flat.
Real workstations share neither cores nor that lock. To pass here, a calm desk needs about a third less CPU, and a start about half.

## Ten thousand desks

`workloads/ten-thousand-desks.toml` has four thin feeds. Simulated with `--rate-div 10 --duration 20` and 1,000 desks, a publisher sends 81 control packets a second and gets 122.
**The figure for 10,000 is not known.** That run did not end in 65 s on 24 threads, nor did one of 10 s in ten minutes on shared cores. The largest audience at which the ceiling on reports is tested is 600.
By that ceiling it would send about 130, which is within twice, and the start would be far busier.

By reading, these stand in the way of 10,000:

- **Clock proofs.** At 100 reports a second each desk is answered once in 100 s, and its ages may then err old by 50 ms more. Quotes would cure that, but they end with a publisher's opening.
- **Repairs grow with the audience.** Each chance loss costs a request and a unicast answer, and parity begins only at 80,000 NAKs a second.
- **Two LANs.** Every desk on both reports each second, and no delay holds that back.
- **Tables.** A publisher counts 8,192 listeners, and has room for 4,096 fetching desks and as many waiting answers.

## The trials' code

The census of a real run's packets is at fba84383, and the longer naps are at 9c5af531. Reviews every 75 ms are at 949cc67d, and the switches for heartbeats at 8c3ed490. All are in the history, and none ships.
