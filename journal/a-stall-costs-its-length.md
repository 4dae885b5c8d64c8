# A stall should cost its own length

**The problem.** A full desk takes 405,000 messages a second in 115,000 packets. Stopped for 200 ms, it froze for 385 ms at the median, and for up to 553.
Its socket's 4 MiB last 32 ms, since the kernel charges 2,304 bytes for a packet and allows twice what was asked. The rest had to be fetched.

**The limit** is the stall itself, plus the usual latency of about 2 ms. If the backlog is handled oldest first and faster than it came, no later message is any later than the first.

Figures are real, from `bench/stall`, on seven cores of a virtual machine whose other cores were busy. A run has five stalls.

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

**What it costs.** In a profile of a full desk with no stall, the merge and the polls took about 0.03 of a core, and the whole desk 0.46 against 0.47 (one run each). The kernel's walk is about 1 µs a packet, wherever that does its receive work.
A desk under 8,000 datagrams a second, or whose buffer lasts 250 ms, runs as before.

**What it does not cover.** Groups are dealt out in turn, not by their rates, and one group has one buffer. With the 208 KiB of older kernels, 16 sockets last about 15 ms. A desk needs a second or two of load before it spreads.

A test first claimed that changing the sockets loses nothing, and failed in one run of twenty. The kernel's counters showed that it had matched none of the desk's sockets: its walk had passed the new ones before they were bound, and reached the old one after that was muted. One such packet is repaired like any other.
