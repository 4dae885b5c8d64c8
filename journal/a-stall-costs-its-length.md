# A stall should cost its own length

**The problem.** A full desk takes 405,000 messages a second in 115,000 packets. Stopped for 200 ms, it froze for 385 ms at the median, and for up to 553.
Its socket's 4 MiB last 32 ms, since the kernel charges 2,304 bytes for a packet and allows twice what was asked. The rest had to be fetched.

**The limit** is the stall itself, plus the usual latency of about 2 ms. If the backlog is handled oldest first and faster than it came, no later message is any later than the first.

Figures are real, from `bench/stall` unless they say otherwise, on a virtual machine whose other cores were busy. Compilers and the kernel's reclaim also ran on the benchmark's cores now and then.

## What each change gains

These are on seven cores, in three runs of five stalls. The first three rows ran in turn, and so did the next two.

| Build | Median freeze, ms | Longest | Catch-up packets a run | The neighbour's p99.9, ms |
|---|---|---|---|---|
| 51845137 | 373 | 536 | 80,000 to 89,000 | 52, 14, 17 |
| Several sockets, and a quicker path for each packet | 257 | 287 | 0 to 2 | 24, 35, 64 |
| And all that follows but the last row | 211 | 656 | 0 to 7 | 37, 60, 441 |
| Several sockets, the backlog read in place, and repairs that pass the spool or end a nap | 244 | 306 | 0 to 1 | 65, 40, 102 |
| And its own queue not taken for the path's, nor asking as a scout | 220 | 445 | 0 to 6 | 56, 58, 86 |
| And a stop in the middle of a read not taken for losing ground | 208 | 311 | 0 to 1 | 79, 77, 183 |

**The neighbour fares worse on seven cores.** Eight publishers then share five, which are four fifths full and also do the desks' receive work. The kernel's longer walk is the likely cause, but that was not traced, and nor was the run of 656 ms.
With twelve cores the difference goes. These are three runs of three stalls, in turn:

| Build | Median freeze, ms | Longest | The neighbour's p99.9, ms | The desk's cores |
|---|---|---|---|---|
| 51845137 | 396 | 544 | 3.1, 6.6, 10.9 | 0.49 to 0.50 |
| All of it | **206** | 208 | 3.7, 5.0, 8.2 | 0.49 to 0.54 |

## Several sockets

The kernel's limit is for each socket. There are three ways to give each socket a part of the multicast. A small C program sent 1,100-byte packets over a veth pair, 40 at a time, and read them on the same core. These are medians of three runs, in ns a packet.

| Layout | Groups | Send and deliver | Read |
|---|---|---|---|
| One socket with a filter, as before | 160 | 5,590 | 710 |
| 2 sockets that hear everything, each with a filter | 160 | 6,940 | 700 |
| 8 of those | 160 | 9,490 | 820 |
| 8 sockets that hold 20 groups each, beside one with a filter for any others | 160 | 6,840 | 770 |
| **8 sockets that hold 20 groups each, and hear only those** | 160 | 6,060 | 810 |
| 16 of those | 160 | 6,780 | 980 |
| 30 of those | 600 | 9,040, against 6,210 with one | 1,040 |

The kernel clones a packet for each socket whose filter is to see it, at about 500 ns each. That is probably what ruined [the earlier trial](standby-thread.md#a-stock-socket-buffer-is-still-not-enough) with four sockets.
A socket with `IP_MULTICAST_ALL` off costs only a walk of its memberships. The sockets that [hold the memberships](sockets.md) were there already, so a busy desk now binds those.

Reasoned about and not built:

| Option | Why not |
|---|---|
| Divide by publisher, which needs no merge | Only a filter can, so it pays for the clones. And the busiest publisher alone fills 4 MiB in 120 ms |
| Spare sockets that take only the overflow | Nothing in the kernel can switch to them while the process is stopped |
| io_uring's provided buffers | It fills them from the stopped process's own context |
| Spread only after a first overflow | The first stall, which may be the only one, would cost as much as before |
| Spread always | A desk that is woken for each packet would poll every socket twice each time |

**The merge.** Sorting each pass by timestamp is not enough. A packet can reach one socket just after that was read, and its successor another just before that is. Holding back what is stamped after the pass began is not enough either, since a card's driver stamps a whole batch before it delivers any.
So a datagram is handed over only once all sockets have been polled after it was read. That costs a second `poll` for each pass. What comes between the two waits for the next pass, as it would have in one socket, and an eventfd keeps the descriptor readable meanwhile.
The protocol is unchanged, and sees the order that one socket would give.

**What it costs.** In a profile of a full desk with no stall, the merge and the polls took about 0.03 of a core, and the whole desk 0.46 against 0.47 (one run each). That flattered it. At a third of the rate a desk took 0.32 to 0.33 against 0.28 to 0.31 (two runs against three, leaving out one whose p99 of 569 ms was not explained, and did not recur in six more).
The kernel's walk is about 1 µs a packet, wherever that does its receive work. With no loss, four desks found no false gap in 2.1 million packets.
A desk under 8,000 datagrams a second, or whose buffer lasts 250 ms, runs as before.

**What it does not cover.** Groups are dealt out in turn, not by their rates, and one group has one buffer. With the 208 KiB of older kernels, 16 sockets last about 15 ms, and the freeze was no better: 554 ms against 462 (one run each). Only a quicker fetch can help there. A desk needs a second or two of load before it spreads.

A test first claimed that changing the sockets loses nothing, and failed in one run of twenty. The kernel's counters showed that it had matched none of the desk's sockets: its walk had passed the new ones before they were bound, and reached the old one after that was muted. One such packet is repaired like any other.

## The backlog

With nothing lost, the freeze was still 260 ms. A trace of each NAK, repair and review showed three causes.

1. **The desk copied before it handled.** It read sixteen batches into the spool for each that it handled, so the oldest datagram's wait grew from 200 ms to 250 before it fell.
   A desk whose backlog is not growing needs no more room than it has, so it now reads that in place, with no copy and no new page. At first a stop in the middle of a read counted as growth, which gave about one stall in three its 100 ms back.
   One that is losing ground still spools, and handles four batches in a turn while its backlog is long.
2. **A multicast repair waited at the far end of the backlog,** for 63 and 69 ms in the two stalls that were read. Among a few listeners every desk is a scout, so a packet that the neighbour had lost 200 ms before counted as a shared loss.
   A resend, or parity, for a gap that is known now passes the spool. That cannot help while the backlog stays in the sockets, and emptying them to look for it would cost more than it saves. So a desk that is behind does not ask as a scout, and is answered by unicast.
   On a lane of 40 listeners or more it still does, since a crowd that stalls together must not be sent a copy each.
3. **[Its own queue passed for a full link](bugs/a-desks-own-queue-passes-for-a-full-link.md).**

We had expected copies and page faults to take a quarter of a desk that is behind. With three busy loops on its core for 0.4 s of each second, they were at most 7% of its samples, before and after (two profiles each).
The quarter may have been on memory that the virtual machine had never touched. So the spool's chunks are still copied from, and not lent to the inbox.

The simulator's desks still spool whenever a batch is full, have one buffer for their groups, and let only unicast pass the spool.

## The tail with no stall

Four pinned desks took 140,000 messages a second each from ten publishers, at 1% loss, on 11 to 13 cores. Their p99.9 was 8 to 28 ms.

| Part | Evidence |
|---|---|
| Waits that are not the bus's | In a profile of the desks' cores, the long absences were other programs, the kernel's reclaim, and stops of the whole virtual CPU for up to 15 ms |
| The linger | One wake-up in a hundred of a publisher's thread was 1.3 ms late, though a third of its cores' time was idle. That holds it at step 1 or 2, where a message waits up to 3 ms, and the loss of a round's last packet can wait 3 more to be seen |
| The repair | It reached the socket 0.3 to 0.5 ms after its NAK, and then lay there for 0.6, until the desk's nap ended |

With four publishers that stayed at step 0, and two desks, the p99.9 was 2.1 ms (one run). So what stands between this load and 5 ms is the publishers' late wake-ups.

**A repair now ends the nap** that follows a NAK, unless the machine is crowded. In three runs each, in turn, the median time from finding a gap to mending it fell from 1.25, 1.10 and 1.37 ms to 0.63, 0.64 and 0.88.
The p99 fell from 7.8, 5.4 and 9.6 ms to 6.2, 5.2 and 8.2. The p99.9 and the CPU moved within their noise. The standby thread, and a binding that waits outside a poll, still nap to the end.

**Slices of 0.1 ms for the publishers' threads made it worse,** as [slices of 0.3 had](thin-lanes.md): a p99.9 of 91, 48 and 42 ms, against 25, 8 and 13 in turn with those.
