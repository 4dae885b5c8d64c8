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

The first two rows were measured with a bug that has since been fixed: the library reordered each batch of packets, which made false gaps on a busy publisher.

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
while the host withheld 0 to 15% of the time. In three traced runs, a few per cent of the messages were at the longest step throughout, and were 26 to 91% of the slowest messages' time.
That fits `peak`'s four thin feeds taking the bus for small. It now goes by the sum of all feeds.

## Probes on quiet lanes

A calm desk of forty thin publishers read 1,430 probes a second for 574 data packets. The second and third probes help only a desk that has lost both a packet and its first probe,
which is one packet in 10,000 at 1% loss, and the next heartbeat shows that loss too. So among twelve or more publishers a quiet lane sends one.
