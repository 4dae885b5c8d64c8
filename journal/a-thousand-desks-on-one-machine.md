# A thousand desks on one machine

This follows [the pace of requests](request-pacing.md). The aim was again that 1,080 real subscribers on 32 cores lose nothing, at a thousandth of `peak`'s rate.
**That was missed again.** They now lose 0.1 to 0.3%, where they lost 3.5 to 6.2%. Most of that gain is the lab's: in today's lab, the older bus loses 0.2 to 0.6%.

**The lab flattered these figures:** it held publishers up for their first seconds. See [the start of a thousand desks](the-start-of-a-thousand-desks.md).

## Method

Runs were `lineside-lab run workloads/peak.toml --net multicast --rate-div 1000`, on 32 AMD EPYC cores, each with a fresh seed. A patch counted each process's packets by kind and second.
Trials were cut to 7 to 12 s. Each figure is of one run unless it says otherwise. **Runs differ more than most changes do:** one build at 540 desks kept 15 cores busy on one machine and 20 on another. So counts of packets are evidence here, and losses only a hint.

## What the time goes on

On full cores, the test network's interrupts take 35%, desks' own code 47%, their system calls 11% and publishers 4%. A desk's profile is flat, and no function has over 1.1%.
A calm desk costs about 13 µs for each packet and 66 µs for each wake-up, by a fit to five runs at 540 desks. Its start takes 50 to 80 ms, so that of 1,080 desks cannot end before the feeds have run for a second or two. Every desk therefore begins with a debt.

Whether that is paid within the window depends on what the overload adds. The counts showed that it added much: **one desk's trouble drew multicast, which every other desk had to read.**

## Changes to the bus

| Change | Why | Packets a second at a desk, before and after |
|---|---|---|
| A lane states at least 64 listeners until desks have reported | For its first 25 s a publisher knows few of its desks. With so few stated, every desk was a scout, and two chance losses passed for a shared one | Resends, at 540: 48 to 119 in six runs, and 11 to 17 in six |
| A desk reports `naps` if its datagrams have just waited 50 ms | The most starved desks never sleep, so by reading no late wake-up told them that they were short of CPU. Publishers then probed as for prompt ones | Probes, at 1,080: 57 and 259, and 2 to 35 in five runs |
| A quiet lane sends napping desks no probe for a repeated NAK | The next heartbeat serves as well | With the last row |
| Nor any parity for rationed listeners | Late answers pass for a full way back, and parity then followed every message | Parity, at 1,080: 25 and 158, and 42 to 50 |
| A lookup brings the next list forward, to a third of a second, if most desks nap. A new linger step waits for the next beat | Each lookup drew three lists and each step four, for all desks | A publisher's heartbeats: 6 to 20 a second in ten runs, and 8 to 11 in five |
| A thin map stands while 16 or more fetch and most desks nap | A move costs every listener a leave and a join, and leaves holes | Not shown alone |
| A desk's lists of streams double while they are short | Growing them an eighth at a time was 2% of a start | Not measured |

Rows two to six were measured together. Rows four to six had been tried without the others, and showed no gain then.
The price is that a desk which joins a bus of starved desks may wait a third of a second for a publisher's routes.

## Changes to the lab

**These are the lab's gains, and not the bus's.**

- **Desks run at niceness 5** once there are 256 of them. A publisher needs 55 ms a second or more, and its fair share of a full machine is 28. So requests waited half a second in its socket, and desks rightly called it silent during the start, which the checker counts as a false alarm. At a real site it has a machine of its own.
- **Statuses no longer hold workers up.** All workers write them to one pipe, whose reader starves like any process. In some runs publishers' applications published 5 to 55 of their 75 messages a second for several seconds, while their bus threads ran on, and no `publish` call was slow. By reading, they were waiting for that pipe. A status is now dropped if the pipe is full, and a crowd writes one a second.

Niceness by itself, with all the changes to the bus and the old pipe, for 12 s:

| Desks' niceness | Lost, of 5.5 million | False alarms |
|---|---|---|
| 0 | 99,815 | 26 |
| 5 | 0 and 13,298 | 0 and 1 |
| 10 | 2,494,324 and 89,181 | 0 and 0 |

The second run at 5 and at 10 also had short slices for the thread that joins groups. In the run that lost nothing, publishers published little in their first 3 s, which flatters it. In the worst, the host withheld 31 core-seconds.

## Where it stands

1,080 desks for 20 s, three runs each in turn on one machine. **Both builds ran in today's lab,** with desks at niceness 5 and statuses that do not wait. About 9.2 million messages were owed.

| | The bus of 17fcd608 | ea5ff2c7 |
|---|---|---|
| Lost | 53,526, 21,835, 46,794 | 10,537, 24,872, 8,357 |
| p50, ms | 4,375, 413, 2,613 | 85, 212, 207 |
| p99, s | 27, 16, 22 | 6.3, 8.8, 10.0 |
| Late deliveries or notices | 745,234, 94,380, 404,913 | 4, 5,709, 36,651 |
| Wrong notices, unnamed gaps and false alarms | 0 | 0 |
| Packets that the test network itself dropped, millions | 2.4, 3.3, 3.0 | 3.3, 2.0, 2.8 |

The second column also has the changes to repair, sending and receiving of the same days.

540 desks at ea5ff2c7, in three runs of 12 s, lost nothing and had no false alarm. Their p99 was 34 to 42 ms. They froze for 405 to 476 ms at the start and 293 to 553 later, which is over the limit of 250.
In three runs with the census, a calm desk among them read 1,100 to 1,180 packets a second and used 22 to 26 ms. **The aim of 1,000 packets and 16 ms was missed too,** and a calm desk is no cheaper than before.

The cores are still full, and the test network's own queues overflow, which takes packets from many desks at once. We would look there next, and then at heartbeats in bundles.

## The notices that the checker calls wrong

The final runs had none. Trials had three kinds, in runs whose desks waited up to seconds for a core. Each explanation is by reading, and none was traced.

- `FalseAlarm`: a publisher was called silent before the feeds began. It had probably not run for 400 ms.
- `EarlyNotice`: an `Overdue` notice came less than a window after `Behind` was told. By arithmetic that happens if the desk tells `Behind` half a second late, and the notice is then true.
- `WrongRange`: a notice began up to 0.7 s before the subscription, in runs at niceness 10. The desk had probably never learnt where the subscription began, and named too much. The checker allows that only at a desk with a fault.

## What failed

- **CPUs reserved for the switches.** Warm caches were to make copies cheap. Five CPUs for 1,080 desks, or three for 540, could not keep up with the start. The bridges dropped 12 to 22 million packets, and two thirds of the messages were lost.
- **The core bridge tracking each host,** so that a leave draws no queries. Desks then found lanes silent and sent four times the NAKs, so it probably dropped members that it should have kept.
- **Naps of up to 80 ms, with reviews and surveys that wait for them.** 1,080 desks lost 9 to 26% in six runs, against 3, 5 and 22% without. At 540, desks that napped left room for others not to, and wake-ups rose.
- **Huge pages, no address randomisation, and no socket filter.** At 540, each was within the noise.
- **Short slices for the thread that joins groups.** Desks held no more groups when the feeds began, in two comparisons of three.

**Not built: heartbeats in bundles.** They are 490 of a calm desk's 1,100 packets, and bundles could make that 130. By arithmetic it would save a fifth of the machine. But silence, knocks, the roll call and discovery all go by a publisher's own heartbeats, and only buses of many thin feeds would gain.

The first trials are at a81a000f, the later ones at d4711b60, and 17fcd608 with today's lab at 777d28a0.
