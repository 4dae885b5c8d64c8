# Thin lanes: packets, wake-ups and groups

This follows [linger steps](linger-steps.md). Most lanes of a real bus carry a message or two in each packet, so CPU goes by the packet and by the wake-up, and hardly by the message.

Figures are **real,** from `lineside-lab run workloads/peak.toml --net multicast --desk-div 100`, which is 13 subscribers, on 32 AMD EPYC cores. Runs were cut to 6 to 14 s, and each had a fresh seed.
A patch counted packets by kind, and sleeps. The machines differed in speed by up to a third, so only rows of one table can be compared. Times are in milliseconds.

## The test network's interrupts

At a third of the rate, interrupts took 10 of the 32 cores, or about 20 µs for each packet that reached a desk. The lab handed each rack's packets to a CPU of its own, so that senders would not pay for the copies.
With one desk in a rack, that spends an interrupt between CPUs to save one copy. It now does so only if racks have over four desks each. **This is the lab's gain, and not the bus's.** One run each, with the protocol of 17fcd608:

| Rate | Racks steered | Worst desk's p99.9 | Freeze at the start | A desk's cores |
|---|---|---|---|---|
| 1/10 | Yes | 19 | 44 | 0.43 |
| | No | 4.4 | 29 | 0.37 |
| 1/3 | Yes, three runs on other machines | 53 to 64 | 1,116 to 1,252 | 0.44 |
| | No | 9.0 | 201 | 0.43 |
| 1/2 | Yes, two runs on another machine | 4,600 to 5,600 | 3,500 to 5,300 | 0.54 |
| | No | 87 | 670 | 0.42 |

So the freezes of over a second as the load began were mostly the lab's.

## Two changes to the bus

**A busy desk's nap follows its publishers' round.** A wake-up cost a desk 50 to 70 µs, and it napped for 0.2 ms while its publishers sent only every 1.5 ms. It now naps for a third of their round, and 1 ms at most.
The round is a mean over its messages, since one thin feed that takes no turns would otherwise keep every desk at the short nap.

**No probe follows a packet whose loss every listener has been shown.** Each packet's trail shows the losses on the publisher's other lanes. The publisher knows who hears which lane, so it can tell when a probe would be news to nobody.
Leaving a probe out when *most* listeners had been shown was rejected by reasoning: a desk that hears only quiet lanes would wait for a heartbeat at every loss. Among a thousand desks some listener nearly always needs the probe, so only 128 are tracked, and a large audience gains nothing.

At a tenth of the rate, two runs each, in one order and then in the other:

| | A desk's CPU, ms a second | Wake-ups | Probes at a desk | p50 | Worst desk's p99.9 |
|---|---|---|---|---|---|
| Neither | 385, 380 | 2,270, 2,365 | 8,675, 9,749 | 1.4, 1.4 | 4.9, 4.0 |
| The nap | 313, 364 | 1,435, 1,776 | 8,722, 11,866 | 1.5, 1.3 | 9.4, 4.3 |
| The probes | 380, 372 | 2,330, 2,348 | 3,176, 5,316 | 1.4, 1.3 | 4.2, 6.2 |
| **Both** | 326, 336 | 1,464, 1,615 | 4,298, 6,251 | 1.5, 1.4 | 4.3, 4.4 |
| Both, and a short slice for the publisher's thread | 294, 276 | 1,508, 1,489 | 3,485, 3,380 | 1.5, 1.5 | 11.5, 6.2 |

The nap saves about an eighth of a desk's CPU. The probes were a fifth of its packets, and half of them go, which is within the noise in CPU at either end.

The last row asked the scheduler for slices of 0.3 ms, so that the publisher's thread would run soon after it woke. It used less CPU, and had the longer tail in both runs. It was left out.

## Fewer lanes for a publisher: not taken

In the shootout's `fanout`, a publisher uses about three times the CPU of Aeron's, which has one group. The application flushes every 0.5 ms, so no linger can fill packets, and only fewer lanes can.
The setting `groups` gives the whole curve. This is one publisher of 37,500 messages a second and 12 desks with 8 of its 50 topics each, at 1% loss, with 17fcd608 on eight cores of a busy machine. One run each, and CPU varied by a third between runs.

| Lanes | Data packets and probes, thousands a second | Publisher's CPU, s | A desk's | Bytes at a desk for each that it wants |
|---|---|---|---|---|
| 47, the default | 24.1 and 5.2 | 1.21 | 0.18 | 1.4 |
| 20 | 20.4 and 2.6 | 0.89 | 0.16 | 2.2 |
| 10 | 17.0 and 2.0 | 1.00 | 0.19 | 3.2 |
| 5 | 12.7 and 2.0 | 0.65 | 0.16 | 4.7 |
| 2 | 10.3 and 2.0 | 0.70 | 0.16 | 6.2 |
| 1 | 9.5 and 2.0 | 0.43 | 0.19 | 6.3 |
| Aeron | | 0.38 | 0.13 | 6.4 |

So to come within 1.5 times Aeron's CPU, a publisher must send each desk nearly everything, as Aeron does. A desk's CPU is flat along the curve, and the price is its link.
With four such publishers that is 290 Mbit/s in place of 64, which a slow port or a policer cannot carry.

A publisher could merge its lanes only when every listener has shown that its link has room. But desks measure that from the gaps between long packets, and by arithmetic these packets are too short to show the 54 MB a second that it would take.
A desk that joined on a slow port would also be flooded until it had reported. **The default stays, and the target is missed.** A site whose links are all wide can choose the other end with `groups`.

With the default lanes, in three runs in turn, the publisher's median was 1.01 s at ea5ff2c7, 1.00 at 17fcd608 and 0.35 for Aeron. Its probes had fallen from 5,000 a second to 2,400, and that did not show in its CPU.

## Where it stands

At ea5ff2c7, which also has the cheaper send and receive paths, three runs each. **Nothing was lost,** and there was no violation.

| Rate, and length | p50 | p99 | Worst desk's p99.9 | Freeze at the start | Later freeze | A desk's cores |
|---|---|---|---|---|---|---|
| 1/3, 12 s | 1.8 | 4.6, 4.4, 4.3 | 7.4, 15.4, 6.4 | 78, 156, 104 | 19, 56, 15 | 0.44 |
| 1/2, 14 s | 2.2 to 2.5 | 11.4, 8.2, 6.2 | 22, 21, 26 | 731, 423, 609 | 483, 272, 448 | 0.44 |

At half the rate the freezes are over the lab's limit of 250 ms. They were not traced. In one earlier run of 14 s the worst p99.9 was 143.

At the full rate, on a slightly earlier build, the cores are full: desks were seconds behind within 6 s, and one lost 29,963 messages (one run). Forty publishers then take 25 of the 32 cores, with the load program and the test network's copies.

The switches for these trials, and the census, are at 67f38075.

## The bus's own share of the gain

9060f960 ran in turn with the bus of 17fcd608 in the same lab (777d28a0), for 20 s on fresh seeds, on 32 cores that ran nothing else. Nothing was lost in any run.

| Worst desk's p99.9, ms | The bus of 17fcd608 | 9060f960 |
|---|---|---|
| A tenth of the rate | 4.5, 4.0, 5.3 | 4.6, 4.2, 5.6 |
| A third | 345, 11, 53 | 10, 91, 6.7 |

**At a tenth of the rate, all of the gain is the lab's.** The machine's CPU time fell by 4%. The two worst runs at a third were also those in which the cores waited longest for their host: 17 and 45 s in all, against 2 to 6.
