# The start of a thousand desks

This follows [a thousand desks on one machine](a-thousand-desks-on-one-machine.md), and corrects it. The aim was again that 1,080 real subscribers on 32 cores lose nothing, at a thousandth of `peak`'s rate.
**Two final runs of three lost nothing. The third lost 2%, while its host withheld CPU.** The loss comes from the start, and not from the calm load.

## Method

Runs were `lineside-lab run workloads/peak.toml --net multicast --rate-div 1000`, on 32 AMD EPYC cores, each with a fresh seed. A patch counted each process's packets, reviews and groups by second.
Trials were cut to 7 to 14 s. **Each figure is of one run** unless it says otherwise. The machines differed in speed, and their hosts withheld between 0 and 500 core-seconds of a run, so counts are evidence and losses only a hint.
The first run on a new virtual machine also pays for the first touch of each page, which took 7 cores at the start and lost 42%. Later series touched their memory first.
`bench/many-desks/run` prints the main figures with no patch.

## The lab had flattered the bus

The counts showed publishers that published 20 to 55 of their 75 messages a second, for up to five seconds. All 1,120 workers saved their first record in one folder.
They queued for its lock, each behind others that waited for a core. So the feeds began seconds late, when the desks had long joined their groups.

Each worker now has a folder of its own, and publishers publish from the start. **The earlier bus then lost 25%, where it had lost 0.1 to 0.8%.** It also gave 926 early notices.
The lab's priorities and steering are unchanged. Every figure below for 1,080 desks is from the mended lab.

## A calm desk

A desk's profile is flat, as before. Heartbeats were 45% of its packets and over a third of its time, so they went first.

| Change | Why | Gain by itself, at a desk among 540 |
|---|---|---|
| While most desks nap, publishers leave out two beats of three | See below | 491 heartbeats a second to 335, and 21.7 ms of CPU to 17.9. The machine went from 17.1 busy cores to 14.8. Naps were fixed at 20 ms |
| A publisher of few topics skips beats among others of many | It counted the bus's streams as if all had as few. So four small feeds listed in every beat, and a desk reviews all its epochs as often as the quickest beats | 334 heartbeats to 279, 117 lists to 36, and 517 reviews of an epoch to 214 |
| A lane's table of recent packets grows as it is used | It took 6 KB for each of 170 lanes at once | 2,018 page faults to 1,711 |

**Beats of 150 ms** leave 100 ms before `Behind`, so a lost one must be replaced within that. The ring of forwarders could not do it, since its two carriers beat at any phase.
Now every publisher forwards whichever heartbeats it has heard forwarded too few times, 15 ms apart. A desk has four chances of news, as at 50 ms, and a publisher skips a beat only if it has heard its last one forwarded.
The price is that a stall of 100 ms, or a cut of 50 ms at the wrong moment, brings `Behind`. It is paid only while most desks are short of CPU.

| Not taken | Why |
|---|---|
| Beats of 200 ms | They leave 50 ms, of which loose clocks can take half |
| Beats of 300 ms, with others in between that only publishers hear | It would halve the packets again. But about sixty waits go by a publisher's own heartbeats |
| Forwarding the 4th, 10th and 16th latest heartbeat, with no counting | Two publishers that send together choose the same ones. By arithmetic, 24 false alarms a second on the bus |
| Rounds of 25 or 45 ms for thin lanes | Data packets fell from 568 to 534 and 485, but CPU rose to 19.7 and 22.5 ms, and the median latency from 11 ms to 23 and 34 |
| Reviews every 75 ms, and naps of 40 ms | 17.0 and 16.4 ms against 17.9, with twice the latency for the second. At 1,080 desks they lost less in two comparisons and more in three |

A desk among 540 now gets 890 to 950 packets a second, which meets the aim of 1,000. **The aim of 16 ms is missed:** it takes 21 to 25 ms.
The machine now has idle cores, so desks nap less, and are woken 110 to 220 times a second in place of 60.
**The limit of 250 ms for a freeze is missed too.** In three runs the longest was 359, 682 and 708 ms, at the start. In a fourth, whose host withheld 66 core-seconds, it was 2.5 s.

## The start

| Second of the load | 0 | 1 | 2 | 3 |
|---|---|---|---|---|
| Groups that a desk holds, of about 175 | 51 | 120 | 135 | 145 |
| With short slices for the thread that joins, and the wait in point 2 | 53 | 140 | 173 | 178 |

1. **Joins stuck.** They all take one lock in the kernel. It is handed to the waiter that is first in line, which may then wait tens of milliseconds for a core, and nobody joins meanwhile.
   By the counts, about a fifth of the joins were still waiting after three seconds. Short slices get that thread a core sooner. They had been tried and rejected, by the groups held when the load began, which they do not change.
2. **Every desk began with a backlog.** Until it has joined, a desk misses the messages and must fetch them. That is about 2 MB for each publisher, and starved publishers replayed about 200 packets a second.
   So a thin feed now keeps its first messages while a starved crowd joins, for 30 times the longest that a request has waited, and 3 s at most. In the two trials at 540 desks, a first version ended before the load began.
   A first version went by the present delay and ended too soon, after about 1.1 s.
3. **Maps were made in ignorance.** A starved publisher knew 24 of the 40 when it chose its groups, and took 37 lanes where its share was 23. It now waits for the rest, for up to 0.9 s. It then knew 36 to 38, and took 24.
   On a host that withholds CPU it still knows only 26 or 27, and those were the runs that lost most.
4. **Moves are dear.** Each leave draws queries. In runs with 13 to 26 leaves a second at each desk, interrupts took 16 to 24 of the 32 cores, against 10 without.
   A thin map now stands while a crowd naps. That keeps 5 to 20% more data packets. The first version of point 2 set off such moves itself, since the burst of kept messages made the feed seem busy.
5. **Lists in every beat of the first second** are left out for such a crowd. A desk then read about 930 lists in its first five seconds, against 1,280, in runs that also differed in other ways.

| 1,080 desks | Length | Lost | Core-seconds that the host withheld |
|---|---|---|---|
| The earlier bus, with only the smaller tables | 12 s | 1,323,147 of 5.3 million | 7 |
| With beats of 150 ms, and points 4 and 5 | 12 s | 316,886 | 4 |
| With the small feeds, points 3 to 5, and the first version of 2 | 14 s | 577,614 of 6.4 million | 8 |
| All but point 2 | 14 s | 151,589 | 99 |
| All but point 5 | 14 s | 9,703 | 55 |
| All | 14 s | 80,833 | 110 |
| All | 20 s | **0** of 9.2 million | 71 |

In the last run the desks were current again within five seconds of the start of the load. Its p50 was 17 ms and its p99 334 ms, and the machine then had three or four idle cores.
**There is little slack.** A run that is not out of its backlog by then stays in it, since a desk that is behind costs more, and loses messages ten seconds later.

Carrying the first messages on the control group, in full packets, would need no joins and add no delay. It was not built: desks drop records until they have a publisher's names and proof, and those come as late as the joins.

## The wrong notices

**Open notices for living publishers, and messages after them,** came at single desks about a window after the start. A trace at the notice showed desks that first found a publisher 10 to 19 s after they had begun.
A desk reports the control group again by leaving and joining it. The counts showed about two such reminders at each desk in the start, and one a second later on. We infer that some of those joins were among the stuck ones, so that the desk heard no heartbeat for over a window.
The notices were then true to what it knew. Two causes of needless reminders are gone:

- A new desk took the want of a *proven* publisher for deafness, though it heard forty.
- After a long rest, every publisher seemed to miss its heartbeats, so one lost heartbeat passed for a forgotten group. The longer rests above made this one far worse, until the counts showed it.

Reminders fell to 0.01 a second. Before that and the short slices, six of eight runs on 32 cores had early notices, from 13 to 926. Afterwards one of nine had, while its host withheld 262 core-seconds.

What remains is late or too wide, by reading:

- `Silent` before the feeds begin, for a publisher that has not run for 400 ms. The checker has no message to show that it was late.
- A notice for `>` from a desk that has never heard a publisher, when another publisher takes that one's stall of a second for its end.
- A notice that begins up to 0.5 s before its subscription. A start errs early by the delay of the quickest packet, as the promises say.

## Where it stands

Both builds ran in the mended lab, in turn on one machine, for 20 s on fresh seeds. About 9.2 million messages were owed. A third run of the earlier bus gave no figures, because of a fault in the script.

| 1,080 desks | The bus of 6f2abfd8 | 515eb14c |
|---|---|---|
| Core-seconds that the host withheld | 70, 6 | 196, 3, 3 |
| Lost | 1,543,578, 508,628 | 183,505, 0, 0 |
| p50, ms | 2,744, 475 | 992, 14, 14 |
| Early or too wide notices, and messages after an open one | 3,284, 6 | 0, 0, 0 |
| False alarms | 18, 0 | 0, 1, 1 |
| Settled after the load's end, s | 24, 12.4 | 12.4, 2.9, 3.1 |

The second column also has the changes to catch-up and to the receive path of the same day. The two false alarms were not traced.

540 desks lost nothing in three runs, and a calm one took 20.8, 18.6 and 16.3 ms a second. **Their freeze at the start is worse than before:** 2.6, 1.2 and 0.8 s, where it was 0.4 to 0.5.
By reading, that is the wait for joins, which goes by the longest delay and so is longer than 540 desks need. We kept it, since a loss ranks before a freeze. Ending it when the sampled desks hear their lanes would be the next step.

## What stops 10,000 desks

Nothing was changed or run for this. [The simulated run](repair-at-scale.md#the-full-rate-and-10000-desks) has four publishers, and these are by reading:

- **Only twelve or more publishers have an opening.** With four, each of 10,000 desks makes a whole handshake with each publisher, and that is most of a run of 30 s. The false `Behind` notices began there.
- **The ceiling on reports is itself twice the calm rate.** A thousand desks send 50 a second, and 10,000 are held to 100. So any start at all puts the ratio over 2.
- **A publisher counts only 8,192 listeners,** and NAKs grow with the audience.

## The trials' code

The census, the profiles and the switches are at d3590b2f, 70ca13d3 and 8a3f23a7. The earlier bus in the mended lab is at 4034f11f.
