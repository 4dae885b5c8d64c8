# Cheaper calm desks, with no change to the wire

This follows [many desks](many-desks.md). It has three small changes, each with its own gain, and what the counts say to do next.

## The problem

At a thousandth of `peak`'s rate, a desk gets about 420 messages a second and used 77 ms of CPU a second for them. A bare receiver uses 3 to 12 ms.
With hundreds of desks on one machine the cores fill, publishers starve, and desks lose messages with no fault. Earlier trials had named three causes that need no new packets.

## Method

**Real,** on 32 AMD EPYC cores that ran nothing else: `peak.toml` cut to 10 s, with `--rate-div 1000 --desk-div 2`, which is 540 subscribers and about 2.3 million deliveries.
Each variant ran three times, in turn with the others, on fresh seeds. The build was 72cf84a4 with a trial that sends at most one tail-loss probe on a quiet lane, a switch for each change, and counters of packets by kind and second.
The host withheld 0.2 to 2% of the cores' time. Counts are for one desk in one second of the run's second half.

| Variant | Messages lost | p50, ms | p99, ms | Leaves of groups | Fetches | CPU, ms |
|---|---|---|---|---|---|---|
| None of the three | 15,822, 0, 8,866 | 292, 32, 137 | 12,465, 2,752, 8,936 | 37, 9, 20 | 40, 20, 40 | 41, 44, 43 |
| 1. Two packets before a rejoin | 0, 0, 0 | 31, 29, 43 | 1,013, 1,615, 2,241 | 4, 4, 5 | 13, 8, 20 | 43, 46, 44 |
| 2. Longer naps | 1,507, 0, 73 | 102, 51, 44 | 7,268, 3,170, 4,309 | 29, 9, 15 | 38, 29, 27 | 39, 43, 43 |
| 3. Rests for each epoch | 0, 0, 0 | 36, 24, 38 | 642, 1,719, 1,912 | 7, 4, 6 | 12, 10, 21 | 45, 45, 45 |
| All three | 0, 0, 0 | 12, 29, 111 | 238, 2,076, 3,709 | 1, 5, 9 | 1, 13, 31 | 37, 43, 41 |

**Every run still failed the lab's limits on freezes and false alarms,** and all but one kept 29 or more cores busy. While the cores are full, a desk's CPU shows only its share of them, so that column cannot show a gain.
The runs of one variant differ by more than the variants do, apart from the first row and the third. So this suggested that changes 1 and 3 each stop the loss at this size, which the last section corrects. It does not show that the three together are better than either.

## 1. Two packets before a rejoin

A desk leaves a lane's group and joins it again if heartbeats count messages on the lane and none come, because a switch may have forgotten the group. One lost packet on a quiet lane met that test.
The desk was then out of the group for 80 ms and lost more, and each leave drew queries that its whole rack had to read. Tail-loss probes used to hide this, since they come on the lane too.

Two heartbeats must now each have counted a new message. At 1% loss, chance does that a hundred times less often. The cost is that a quiet lane that really was forgotten is rejoined one message later. Those messages are fetched.

## 2. Longer naps

A desk lengthens its nap when it is woken late, and shortened it by as much when it was woken on time. That settles where half of all wake-ups are late, which means full cores.
It now takes sixteen prompt wake-ups to undo one late one. Naps still begin only when most wake-ups are late, and a busy desk still ends them quickly.
A full batch used to shorten the nap whatever the socket's size. Now that takes a third of what the socket holds, which is the same for a stock buffer.

Alone, its gain is within the noise: wake-ups fell from 68 to 126 a second to 49 to 59, and two runs of three still lost messages. The cost is that a desk goes on napping for up to about 6 s after a shortage of CPU has ended.

## 3. Rests for each epoch

A desk put its review off from 25 to 95 ms only while all its publishers were calm. With 40 publishers and 1% loss one of them usually has a hole, and on a crowded machine one always seems late.
So a desk that was short of CPU reviewed more often than one that was not.

Each epoch now rests by itself, and lateness does not end a rest. Nothing rests while the desk has a large backlog, because the rate of catch-up goes by what every epoch shows of the path.
In a profile of the simulator with 54 desks (one run each), reviews took 0.63 of the time of heartbeats before, and 0.29 after.

The earlier trial only loosened the conditions for the whole desk. That leaves all forty epochs under review during every fetch, which is most of the time when the cores are full. It was not measured again.

## What the counts say to do next

With all three, a desk gets 1,570 to 1,810 packets a second:

| Packets a second | | |
|---|---|---|
| Heartbeats and beacons | 710 to 870 | Reading their lists is now about half of the protocol's time. Each goes through all 50 streams twice, moved or not |
| Data | 460 to 560 | |
| **Parity that nobody asked for** | **270 to 290** | For about four losses a second. By reading: a late publisher's answers pass for a full reverse path, and three such listeners turn parity on for their whole lane. So overload adds a fifth to every desk's packets |
| Probes and repairs | 30 to 130 | |

- **Skipping unmoved streams at the desk** was left out. Making the digest the ordinary heartbeat gains the same, saves the bytes too, and would delete that code again.
- **The test network** costs about 10 µs for each packet that reaches a desk. In two rough profiles that time was spread over the bridge, the veth and the IP layer, and the lab's own nftables rules were a few percent of it. Nothing was changed there.
- **A wrong guess:** that small copies on four cores of a busy machine would do for comparing variants. With the other cores full, 90 desks collapsed on four cores, and figures varied more than the changes did.

## Against the release

The table above compares builds that all had the trial for probes. [A later comparison with 72cf84a4](figures-at-b69ed894.md), for 20 s and with every other change of the time, **shows no gain at 540 or 1,080 desks.**
At 540, 72cf84a4 lost 68, 0 and 0 messages, and the new build 0, 0 and 4,579. So "changes 1 and 3 each stop the loss" held for nine short runs, and does not hold in general. With full cores, runs differ more than builds do.
