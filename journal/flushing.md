# What a flush may cost

**Problem.** In the shootout's `fanout` case, four publishers flush every 0.5 ms to 32 desks with scattered interests, about five
to a topic. At 150,000 messages a second our tail was hardly better than Aeron's. At 300,000 many runs had a p99 of 16 ms or
more, and at 600,000 desks fell behind and never recovered, though bare UDP carried that rate with ease.

**The bottleneck** was the CPU that plays the spine switch. It was 82 to 99% busy, and about half of that went on waking other CPUs:
one wake-up for each packet and each desk that hears it, unless packets arrive together. So what counts is how many packets
there are and how many leave on their own. At 300,000 we sent 724,000 data packets in 4 s where 637,000 would do, and 216,000 probes and
40,000 resends beside them.

All figures are from one machine at a time (32 virtual AMD EPYC cores, kernel multicast, nothing else running), 1% loss, single
runs of 3 s. Machines differ, so small differences between rows mean nothing.

## With time to spare, parity goes with the burst

At 150,000. The targets are half of Aeron's: about 1.15 ms and 0.33 s on these machines.

| | p99.9, ms | A desk's CPU, s | A publisher's | Feedback/s | Bytes sent a byte |
|---|---|---|---|---|---|
| Before (5d5d16d): a probe after 1 ms, then a NAK | 2.56 | 0.45 | 1.26 | 1,603 | 1.71 |
| The same without needless trunks¹ | 2.29 | 0.44 | 1.12 | 1,682 | 1.34 |
| **Parity straight after each lane's burst** | 1.38 to 2.95, nine runs, median 1.6 | 0.32 to 0.42 | 0.83 to 1.00 | 165 | 2.33 |
| Parity after all the lanes' data | 2.82, 4.19 | 0.40, 0.41 | 0.89, 1.02 | 165 | 2.33 |
| For scale: no loss, and bare UDP without loss | 1.05; 0.84 | 0.34; 0.18 | 0.87; 0.50 | | 1.32; 1.13 |

A lone packet and its parity have the same length, so they go through the kernel as one train and wake each CPU once. That is why twice
the packets cost less CPU than probes and NAKs did. A lost message is now no later than any other. What is left of the tail is the
queue at the spine, which the parity lengthens. The final runs, on two more machines, gave 1.21 ms twice, which is just under half of Aeron's there.
**The CPU target is still missed** (0.35 and 0.39 s): even with no loss at all we only just reach it.
Sending the parity last shortened the median by about 0.1 ms, and lost the trains.

Not built: hints about a publisher's other lanes in its data packets. A desk gets 1.7 packets from each flush, so about half the
losses would still wait for the next one, and then for a round trip.

¹ Random interests make small families by chance, and one desk that chose a family's trunk had it sent twice. A map's cost now
includes the publisher's (8660984). At the size of `peak.toml` that changes nothing.

## Without, small packets wait for the next flush

At 600,000. The target is everything delivered, with a p99 under 10 ms.

| | Delivered | p99, ms | Bytes sent a byte |
|---|---|---|---|
| Before | 97.4% | ∞ | 3.01 |
| No needless trunks | 100% | 1,540 | 2.73 |
| ... and a resend only to the first desk that asks | 92.8%, 100% | ∞, 1,610 | 4.43, 3.17 |
| **No needless trunks; packets under 0.4 ms old stay, and probes wait 4 ms** | 100% in four runs | 2.0 to 3.5 | 1.21 |
| ... and a resend only to the first desk that asks | 100% in three | 2.5 to 2.7 | 1.21 |

One meter of packets a second chooses between the two ways (`publisher/effort.rs`), afresh at every flush, so there is no mode to get stuck
in, and at rates in between a publisher does some of each. The limit is 60,000. With 50,000 the results at 150,000 and 600,000 were the same.

Resending to the first asker alone, while desks lose different packets, also took the simulated `peak-slice.toml` from a wire ratio of 2.03 to
1.98 at the same p99.9. It was not kept, because repairs of live traffic are multicast by design, and it was not needed here.

## One busy lane

In `ceiling` at 600,000, two runs in four collapsed and a third had a p99 of 31 ms. The application's thread and ours share a core
there, and a long flush kept NAKs unread. A lane also kept only 1,024 packets, which at that rate is 9 ms, so one short stall turned every loss
into a fetch. Now a flush reads between its batches and a lane keeps 8,192 (b6fa3de). Of eleven runs since, one had a p99 of 84 ms, and
the rest 1.1 to 2.8 ms.

At 750,000 the publisher's core is 92% busy, and bare packed UDP takes 81 to 85% of it. On another machine, about a seventh of the core was our own
code and its copies. Five runs in twelve passed. Having every flush read the sockets, so that no NAK wakes our thread, changed
neither that nor the CPU (2.75 to 2.87 s in 3, against 2.75 and 2.82), and was dropped.

## Shared loss still gets parity

In `crowd` with loss that all 200 desks share, we send more bytes than Aeron. With parity switched off altogether we sent 1.17 a byte, and so did Aeron,
against our 1.56 with it (a shared Xeon, three runs). To draw level in a short run, a lane would have to start unprotected and wait for NAKs to show that desks
lose different packets. That puts a burst of NAKs at the start of every publisher's life, and takes the simulated `shared-loss.toml` [from 1.4 ms to
2.5](parity.md#left). Latency outranks bytes, so the target stays missed.
