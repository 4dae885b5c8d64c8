# The send path

A publisher cost 1.7 times Aeron's CPU for each message, and most of that was our own bookkeeping. A message was copied five times before the kernel had it: to the intake's tray,
the window, a lane's draft, the lane's history and the datagram. It now goes to the tray, the window and the datagram. All figures here are of real processes.

## How it was measured

A lone Rust publisher sent into a veth whose far end drops everything, so trains stayed uncut, as for a card that cuts them. Its window was 1 s, and messages were of 80 to 400 bytes.
With 50 topics and no desk, it has many lanes. The load and its scripts are `trial/` in dd477589. Each version ran six times in turn, for 2 s after 3 s of warm-up, on two CPUs of a 32-CPU virtual
machine (AMD EPYC). **Like runs differed by up to 50%,** with the host's other tenants. So cells are the best, the median and the worst, and steps of under a tenth mean little by themselves.
Instructions were counted by Callgrind, in user space, flat out on one lane. They repeat to about 2%.

## What each change gained

The process's CPU time for a message, in ns. Each row has those above it.

| After | Instructions | Flat out, one lane | Flat out, 50 topics | 600,000 msg/s, a flush each 100 µs | 37,500 msg/s on thin lanes | 1 MiB, 300 a second, in µs |
|---|---|---|---|---|---|---|
| Nothing | 3,090 | 545 / 598 / 821 | 1,486 / 1,740 / 2,161 | 994 / 1,220 / 1,350 | 6,668 / 8,156 / 8,747 | 1,506 / 1,859 / 2,137 |
| 1. The edge by chunk, and spare chunks | | 474 / 511 / 649 | 1,397 / 1,486 / 1,903 | 968 / 1,060 / 1,272 | 7,002 / 7,757 / 8,208 | 1,396 / 1,545 / 1,888 |
| 2. Packets from the window | 3,120 | 446 / 574 / 725 | 1,420 / 1,652 / 2,123 | 897 / 1,112 / 1,283 | 6,373 / 7,849 / 8,220 | 1,332 / 1,580 / 1,806 |
| 3. Lumps | 2,560 | 397 / 412 / 630 | 1,327 / 1,479 / 1,909 | 874 / 946 / 1,216 | 7,027 / 8,072 / 8,798 | 1,318 / 1,666 / 1,926 |
| 4. Lane by lane | 2,590 | 372 / 436 / 575 | **771 / 1,002 / 1,181** | 878 / 1,064 / 1,169 | 6,927 / 7,638 / 8,369 | 1,192 / 1,607 / 1,792 |
| 5. Inlining, and padding by kind | 2,100 | 333 / 471 / 506 | 793 / 1,101 / 1,189 | 800 / 1,024 / 1,099 | 6,569 / 8,338 / 8,730 | 1,124 / 1,652 / 1,782 |
| 6. Flushes put the thread off | 2,050 | 331 / 365 / 490 | 745 / 836 / 1,138 | 811 / 902 / 1,038 | 6,825 / 8,068 / 9,030 | 1,140 / 1,494 / 1,682 |
| 7. One report a batch | | 317 / 410 / 542 | 666 / 768 / 939 | 864 / 974 / 1,061 | 7,445 / 7,830 / 8,487 | 1,258 / 1,548 / 1,696 |
| 8. The scheduler in place | | 335 / 390 / 492 | 680 / 760 / 972 | 798 / 990 / 1,054 | 6,945 / 7,956 / 8,402 | 1,061 / 1,595 / 1,630 |
| 9. Fewer checks | 1,880 | | | | | |

**Thin lanes gained nothing that these runs can show.** Nine tenths of their cost is the kernel's, for each packet and each wake-up.

1. **The edge by chunk, and spare chunks.** Each heartbeat searched every stream's messages by halves, and read cold memory at each step. It now finds the one chunk that holds the edge, and searches from the front.
   Above about a million messages a second a heartbeat freed more than the 16 MiB that were kept, and large messages never reused any. Spares are now a sixteenth of the window, of any size over 32 KiB.
2. **Packets from the window.** See below. Its row also has `publish_batch`, and trains that are allowed once the driver has reported every earlier packet, which this far end does not need.
3. **Lumps.** The pacer's floating point ran three times for each message. It now hears once of up to 8,000 bytes that were published within 50 µs, and once of as many that are let go.
   There is no second path: a lone message is a lump of one. A property test holds lumps to within 200 µs and one message of the pace that single messages get.
4. **Lane by lane.** Packets went in the order in which they were finished, so with many lanes no two neighbours could form a train. A publisher that had fallen behind paid three times as much for a message as one with a single lane.
   The driver cannot sort them, since each packet's trail says how far the other lanes have got. So the protocol does, before it writes the trail, and only among packets that leave at one instant.
5. **Inlining.** A sixth of our own time was one load. A message was passed to a closure as an enum on the stack, and reading that back in wider pieces than it was written in had to wait for the last message's stores to reach cold memory.
   The driver also parsed each packet that it padded, to learn its kind.
6. **Flushes put the thread off.** An application that flushes every 100 µs had the thread woken 850 times a second for nothing, and mostly into the flush's lock. It is now 230 to 330 times.
   Only an application that flushes at least every 250 µs has the protocol's timers left to it. When it stops, one probe can be 0.75 ms late.
7. **One report a batch.** Transmit timestamps were a seventh of a packet's cost in an earlier trial. Where a train would be allowed, and the socket has under 64 KiB unsent, a batch now asks for one, as a train does.
   On thin lanes that took reports from 25,000 to 2,200 a second. Any sign of a queue brings them all back. See [the publisher's own queue](own-queue.md).
   A wide link was narrowed under a busy publisher, once for each version. Behind `tbf` its queue peaked at 149 kB, against 157 before. With a quarter of the groups in a slow `htb` class, which the others overtake,
   it was 41 against 26. Nothing was dropped. This kernel has no `fq_codel`, so that was not tried.

`publish_batch` saves the clock and the lock: 299 against 331 ns at best, and 348 against 365 in the median, with the load's own list of messages included.

## Every interface

`bench/interfaces/run --seconds 4` with a window of 1 s and offloads off: 200,000 msg/s of the small sizes, and 105 MB/s of the large. The publisher's CPU for a message at 17fcd608 → at 87bc036c, which has
the scripts and the other changes of that time too. Three runs each, in turn, on the same machine as above: the median, and the worst in brackets. Every byte was checked.

| | 32 B, ns | 240 B, ns | 64 KiB, µs | 1 MiB, ms |
|---|---|---|---|---|
| Rust | 1,967 (2,034) → 1,593 (1,850) | 1,883 (2,236) → 1,813 (2,115) | 401 (496) → 285 (305) | 6.3 (7.9) → 2.6 (3.6) |
| … with a key | 1,665 (1,977) → 1,508 (2,010) | 2,196 (2,530) → 2,025 (2,279) | 444 (560) → 296 (384) | 7.3 (9.6) → 4.1 (5.1) |
| C | 1,642 (1,934) → 1,496 (1,938) | 1,939 (2,068) → 1,859 (2,192) | 372 (466) → 284 (287) | 6.0 (7.7) → 2.8 (3.5) |
| Python | 2,076 (2,576) → 2,351 (2,373) | 2,444 (2,983) → 2,279 (2,383) | 422 (498) → 278 (284) | 6.2 (7.6) → 3.0 (3.5) |
| Java | 1,876 (2,197) → 1,826 (2,015) | 2,050 (2,238) → 2,126 (2,271) | 428 (510) → 275 (307) | 6.0 (7.9) → 3.0 (3.4) |
| `pub --rate` | 2,943 (3,807) → 2,058 (2,255) | 3,735 (4,448) → 2,730 (2,786) | 294 (377) → 324 (354) | 6.3 (8.5) → 3.4 (4.3) |

Small messages hardly moved. At this rate a message of 32 bytes costs nearly as much as one of 240, so the cost is not in bytes or packets: we take it to be the thread's wake-ups, 5,000 a second or more.
`pub` used to sleep between messages, and now sleeps for 0.5 ms at least. Python and Java were given no batch call, since they add less to a message than those wake-ups do.

In the same runs, a lone publisher flat out on one lane:

| | 80 to 400 B, ns | 64 KiB, µs |
|---|---|---|
| `publish` | 573 (820) → 369 (621), or 1.8 → 2.75 million msg/s | 83 (155) → 68 (84) |
| `put` | 733 (985) → 538 (859) | 121 (196) → 97 (114) |
| A member | 690 (833) → 477 (496) | 97 (177) → 100 (149) |
| With a key | 862 (1,037) → 637 (667) | 152 (259) → 129 (187) |
| On two LANs | 722 (895) → 582 (780) | 110 (166) → 102 (133) |

## Beside Aeron

**The goals, half of Aeron's CPU and twice its rate, were missed.** This is the shootout's `latency` with `--offloads card --light --desks 1 --layout 0/1/1/2/3`, without loss, for 2 s, and with `lineside_publish_batch`.
Its four CPUs belonged to a machine whose others were overloaded, so only ratios within a row count. Cells are medians of three runs: the publisher's whole core in ns a message, and the p99 in ms with the worst in brackets.

| msg/s | Aeron 1.44.7 | 17fcd608 | Now |
|---|---|---|---|
| 400,000 | 2,264; 0.38 | 2,185; 1.8 | 2,144; 0.82 |
| 750,000 | 1,217; 0.84 (8.7) | 1,216; 20 (111) | 1,197; 1.4 (3.0) |
| 750,000, in ticks of 1 ms | 1,018; 2.3 (7.1) | 1,318; 41 | 847; 2.2 |
| 1,000,000 | 977; 32 (43) | 999; 738 | 926; 1.5 |
| 1,250,000 | Delivered 74% | | 701; 1.6 (1.9) |
| 1,500,000 | Delivered 99.96% (81%), 0.7 s late | | 650; delivered 100% (85%), with a p99 of 1 s |
| 2,000,000 | Delivered 19% (0.4%) | | 663; delivered 56% (45%) |

With ticks of 100 µs, the load's own sleeps and the test bed's interrupts take 0.45 of the core even for raw UDP at 20,000 msg/s, and every system filled nine tenths of it. In the last two rows the test bed dropped packets too,
and the drain was only 1 s. Single runs at a calmer time had Lineside at 0.74 of Aeron's CPU at a million, and delivering all of 2 million 0.3 s late where Aeron delivered 65%.
The highest rate with a p99 under 10 ms was 1.25 million, against Aeron's 0.75. What is left is about 1,900 instructions a message, against a roofline of 65 ns, and none of it stands out.

## A log of packets, or packets that refer to the log

The plan was to make the window a log of finished packets, sent in place. That was judged on paper and not built:

| | A log of packets | Packets as lists of places (built) |
|---|---|---|
| Where a message can be | Waiting for the pacer, in a draft, or in a packet, and a large one in all three | The window |
| Order in memory | By packet, so expiry and the size of the backlog need a second log in order of publication | Of publication, as before |
| Copies after the tray | To a draft, since thin lanes fill side by side and a packet's size is not known. To the log. To the datagram, for a key, a label or padding | To the window, and to the datagram |
| Parity | Reads the log | Copies a packet when it is first mixed |

**We were wrong that the copies mattered much.** The change that removed two of them is within the noise in time, and even in instructions, since a record's header is now worked out twice: once for its length, and once to write it.
In single runs on a busier machine it took user time from 626 to 497 ns, and from 61 to 45 µs for 64 KiB. What it surely saves is memory: a lane keeps 24 bytes a record where it kept the packet, until parity wants it.
Its price is that a packet is repaired only while its messages are in the window, which matters for windows under 2 s.

## What was tried and left out

- **Prefetching the window's next memory** (a38299a4): 321 / 384 / 500 ns flat out, against 335 / 390 / 492.
- **Huge pages,** by `GLIBC_TUNABLES=glibc.malloc.hugetlb=1`: 317 / 380 / 466.
- **One pass of the scheduler and the timers for a train** was not built. Those are about 250 of the 1,880 instructions, and it would be a second copy of `send_data`.
- **Random bits for a key's nonces, drawn once a batch.** `getrandom` is 15% of a keyed publisher flat out. But a machine that is cloned within a batch would then rely on its clock alone.
- **Fewer wake-ups at longer linger steps.** Four publishers of 25,000 msg/s on crowded cores woke only 1,800 times a second each, so there was little to gain.
- **A member** spends 7% of its time reading each record once more as it expires, to raise its ledger's floor. **A put** spends a sixth on the cache misses of its table, at 100,000 keys.
