# Linger steps: one control law in place of two prices

This supersedes the two modes of [two-prices.md](two-prices.md). What that entry says of full links still holds for the longest step.
Figures are from real processes on kernel multicast with 1% loss, unless they say otherwise. Times are in milliseconds. *Old* is 72cf84a4.

## The problem

On `peak` at `--rate-div 10 --desk-div 100` and 32 cores, the worst desk's p99.9 was 46 to 60, where the simulator said 2.
We logged every step of every message. The slowest 0.1% spent 94% of their time waiting for a packet to fill. As the load began,
desks waited some 15 ms for a core. That passed for a full link, and a complaint in the first 1.5 s held the cheapest price for a minute.
The freezes were NAK caution on top of that: one lost NAK cost a cautious desk 26 ms.

## Earlier trials

Each row is three runs of 8 s on 32 cores.

| | Worst desk's p99.9 | Later freezes |
|---|---|---|
| Old | 46, 48, 46 | 81 to 125 |
| Never the cheapest price | 873, 852, 174 | 239 to 939 |
| A first hold of 1.5 s in place of 60 | 57, 46, 43 | 82 to 108 |
| Fewer lanes | 44, 45, 45 | 78 to 89 |
| Lingers of 1.5, 3 and 6 ms for desks that only wait | 27, 94, 7 | 65 to 369 |
| That, with milder NAK timers | 13, 10, 17 | 32 to 34 |

All of these were measured with a bug that has since been fixed: the library reordered each batch of packets, which made false gaps on a busy publisher.

## What was built

A publisher has five linger steps, and one rule for all: a step is held for a time once two hosts ask for it, and a failed try of the shorter step doubles the hold.
A desk asks for the next step while a shortage of CPU would explain its trouble, and for the longest otherwise. The report names the step that it wants,
so a report that was written before a rise cannot cause another. Three things were added to the trial.

**Lanes share a turn.** Profiling showed that CPU goes by the packet, mostly in the kernel, and by the wake-up. With one turn for all lanes, the thread wakes 670 times a second,
and sends with one system call. Each packet's trail shows the loss of those before it in the batch, so the early probe can go. Six publishers and four desks on four cores, with the step fixed, one run each:

| Step | p50 | p99 | Worst p99.9 | Cores a publisher | Data packets and probes, thousands a second |
|---|---|---|---|---|---|
| 0 | 1.5 | 4.6 | 6.9 | 0.46 | 29.2 and 17.1 |
| 1 | 1.7 | 3.7 | 6.5 | 0.35 | 28.1 and 4.5 |
| 2 | 2.3 | 5.1 | 12.9 | 0.32 | 23.5 and 2.8 |
| 3 | 3.1 | 7.4 | 12.8 | 0.29 | 18.6 and 2.2 |

So on a crowded machine step 1 is quicker than step 0 at the 99th percentile, for a quarter less CPU. A turn of 1 ms was no better than 1.5 on 32 cores (17, 16 and 52, against 10 to 33).

**A publisher that waits for a core takes a step unasked.** We had expected desks to notice. They cannot, since a packet is stamped when it is sent, after the wait.
In the table's run with the step left free, the cores were 98% busy and no desk ever asked. With seven publishers, taking step 1 unasked gave 9.4 and 8.8, where old gave 42.

**Short waits for a core no longer make the pacer hold messages back.** With ten publishers on four cores, and only step 1 taken unasked, the p99.9 was 104 to 161, and old's was 102.
The pacer took 47% of the slowest messages' time, since it treated a crowded publisher as one that runs in fits. It already excused stops of under 50 ms at the cheapest price, and now does at every step.
With that, and steps 2 and 3 taken unasked too, the same load gave 41 and 83, and the pacer no longer showed. The two were not measured apart.

## A wrong guess

The trial took a bus for small, where any trouble brings the longest step, by one feed's rate times the number of publishers. On 32 cores that version gave 15, 10, 22, 16, 10 and 33,
while the host withheld 0 to 15% of the time. In three traced runs, the mean step was only 1.0 to 1.1, yet filling packets at the longest step was 26 to 91% of the slowest messages' time.
That fits `peak`'s four thin feeds taking the bus for small. It now goes by the sum of all feeds, and in two more traced runs no desk asked for the longest step.

## Which step a crowded publisher takes

At first step 2 needed wake-ups that were 3 ms late, and 32 cores stayed at step 1. Runs in turn, while the host withheld 0 to 8% of the time:

| | Worst desk's p99.9 | Freeze at the start | Later freeze |
|---|---|---|---|
| Step 1, three runs of 20 s | 21, 39, 6.5 | 126, 54, 136 | 40, 67, 42 |
| Step 1, three traced runs of 8 s | 18, 9.2, 8.7 | 125, 65, 117 | 49, 32, 55 |
| Step 2 at least, from the start, three runs of 8 s | 8.1, 7.5, 9.1 | 44, 39, 43 | 37, 31, 30 |

So step 2 now needs only 1 ms, and a step applies at once in place of at the next heartbeat. Neither was measured by itself.

At step 1, the slowest 0.1% spent 27 to 42% of their time in the desk's socket, about 30% waiting for the publisher's cores, 7 to 13% waiting for a packet to show a loss, and under 10% filling packets.
The freezes at the start were 20 ms in the pacer, which has yet to learn the rate, and then 30 to 100 ms in the sockets of desks that waited for a core.

The longest later freezes, of 32 and 49 ms, were lost packets that nothing followed. By reading, the cause was ours: with no early probe, a quiet lane's only probe was paid from the publisher's small spare allowance,
which ran out. A scripted test shows that. The last probe is now paid from the lane's own share if none has gone.

## On a busy host

`lineside-lab run workloads/peak.toml --net multicast --rate-div 10 --desk-div 100`, for 20 s on 32 cores, with fresh seeds, in turn with old. Nothing was lost. The host was far busier than in the runs above.

| | Time withheld by the host | p99 | Worst desk's p99.9 | Freeze at the start | Later freeze |
|---|---|---|---|---|---|
| Old | 10, 11, 13% | 37, 34, 32 | 95, 48, 51 | 123, 101, 101 | 194, 113, 120 |
| b7f5620f | 10, 2, 13, 5, 10, 16% | 20, 6.4, 8.6, 10, 9.4, 12 | 71, 52, 15, 31, 18, 26 | 68, 78, 161, 67, 132, 72 | 102, 108, 35, 63, 35, 46 |

**The target of 20 ms, with no later freeze over 50, was met in two runs of six.** The goal of 5 ms was not met in any run. The best, from the earlier builds above on a quiet host, were 6.5 to 9.

These runs were not traced. The one with 52 ms had a p99 of 6.4 and little time withheld, which looks like a few publishers at the longest step. Our guess is a stall of the host of over 40 ms while a publisher was at step 3,
which desks still take for a full link. If so, the next thing to try is to ask for the longest step only on evidence of loss or of a narrow link, and never for a wait alone.

At `--rate-div 3` the same commit lost 9.0 million messages in one run of three, in which the host withheld 17% of the time. The other two lost none, with a p99 of 0.7 and 1.8 s. Old was not run there.
An earlier commit on a quiet host lost none in three runs of 12 s, with a p99 of 111 to 528. Whether the short steps make that load worse, by putting off the longest, was not measured.

## On a quiet host, with the mends for overloaded desks

The same command, three runs each in turn on fresh seeds. Nothing was lost. This commit also has [other changes](../CHANGELOG.md), so the gain is not the steps' alone.

| | p99 | Worst desk's p99.9 | Freeze at the start | Later freeze |
|---|---|---|---|---|
| Old | 35, 27, 36 | 46, 43, 48 | 88, 83, 93 | 97, 93, 119 |
| b69ed894 | 4.4, 5.0, 5.4 | 11, 12, 15 | 95, 67, 80 | 29, 24, 26 |

So there the target is met in three runs of three, and the goal of 5 ms is missed by a factor of two to three. At `--rate-div 3` that commit lost nothing in three runs, with a p99 of 149, 42 and 42.

## Not done

- A bus of under 4 MB a second still takes any lasting wait at two hosts for a full link.
- The longest step still has rules of its own, for bursts, merged lanes, the share of repair and catch-up.

## Probes on quiet lanes

A calm desk of forty thin publishers read 1,430 probes a second for 574 data packets. The second and third probes help only a desk that has lost both a packet and its first probe,
which is one packet in 10,000 at 1% loss, and the next heartbeat shows that loss too. So among twelve or more publishers a quiet lane sends one.

It sends none if most of its listeners nap, since their machines are short of cores. With 540 desks on 32 cores at `--rate-div 1000`, in three pairs of runs of 12 s:

| | Probes sent, thousands a second | p50 | p99 | Cores busy | Lost |
|---|---|---|---|---|---|
| One probe | 1.9 to 2.4 | 25, 197, 63 | 1,533, 5,909, 2,931 | 94 to 97% | 0, 265, 0 |
| None to napping desks | 0.4 to 0.7 | 22, 20, 26 | 921, 1,765, 1,265 | 90 to 92% | 0, 0, 0 |

With about 150 desks on eight cores that were full either way, it was no better: a p99 of 491 to 2,677 in four runs, against 317 and 696.

A desk also no longer counts a hello's wait in the publisher's socket as a queue on the way there. That follows from reading, and those small runs showed no gain from it.
