# The receive path

## The problem

A desk used about twice the CPU of Aeron's for each message, and one process could not take the whole bus of 3 million messages a second.
A profile of 17fcd608 on the shootout's stand-in for a network card (`--offloads card`) showed no single cause. The clock took 12%, copies 8%, and checking records 8%.
The kernel's work for each packet took most of the rest.

All figures here are real, on virtual machines with AMD EPYC cores. Every byte was checked in every run, and none was wrong, repeated or out of order.

## Beside Aeron

Aeron 1.44.7's C driver, tuned as in [the shootout](../bench/shootout/README.md), on the same cores, in turn with Lineside. Each cell is the median of three runs of 11 s, which is longer than a window, with the worst in brackets.
**The machine's other 20 cores were busy,** so tails are noisy and ceilings are low. With four cores, the card and the spine share one. CPU is all the work of a host's core, with interrupts and the load program.
Rows marked * are of b093b309, and the rest of 94aa48bf.

```sh
sudo bench/shootout/run latency --system aeron --adapter target/shootout/lineside.so --light --desks 1 --layout 0/1/1/2/3 \
    --seconds 11 --offloads card --rate 600000 --conditions 0
```

| | Offloads | Aeron | Lineside | Ratio | Goal |
|---|---|---|---|---|---|
| Publisher, ns a message at 600,000 a second | Card | 1,464 (1,483) | 1,301 (1,350) | 0.89 | 0.5 |
| | Off* | 1,506 (1,564) | 1,454 (1,476) | 0.97 | |
| Desk, ns a message at 600,000 a second | Card | 917 (920) | 810 (832) | 0.88 | 0.5 |
| | Off* | 866 (876) | 854 (887) | 0.99 | |
| Desk, at 800,000 a second | Card* | 766 (770) | 633 (685) | 0.83 | 0.5 |
| p99 in ms, at 400,000 a second and 1% loss | Card | 1.11 (4.72) | 0.97 (1.18) | 0.87 | 0.5 |
| | Off* | 0.69 (103) | 0.90 (0.93) | 1.3 | |
| p99 in ms, at 400,000 a second and no loss | Off* | 0.27 (0.30) | 0.54 (0.69) | 2.0 | |
| One publisher: p99 in ms at 600,000 a second | Card | 3.0 (6.0) | 1.4 (2.0) | | |
| … at 800,000 | Card* | 159 (378) | 1.1 (1.3) | | |
| … at a million | Card | 70% came (26%) | 24 (126) | | Twice Aeron's most |
| … at 1.5 million | Card | Not run | 82% came (55%) | | |
| … at 900,000 | Off* | 164 (1,342) | 3.2 (436) | | |
| One desk, 2,000 topics, two publishers, 1% loss, eight cores: a million a second | Card | 23% came (5%) | All came, p99 109 ms (214) | | 3 million |
| … 1.5 million | Card | Under 1% came | 26% and 31% came (two runs) | | |
| `fanout` at 40,000 a second, 12 desks on four cores, 1% loss: a publisher's process, CPU seconds | Off | 1.04 (1.25) | 2.42 (2.43) | 2.3 | 1 |
| … a desk's process | Off | 1.69 (1.78) | 1.23 (1.26) | 0.73 | |

"Came" means by 2 s after the load ended. In every row where some did not, the test network's own queues had overflowed.
With a p99 under 10 ms, one publisher's most was 800,000 a second, and Aeron's 600,000. That is 1.3 times, on a coarse ladder.

**No goal is met.** The desk's CPU is 0.83 to 0.88 of Aeron's at these rates, and was 0.66 of it at a million a second in one run of 2 s. The p99 is about level. One process takes a third of the bus at 1% loss.
At 1.5 million the desk gave loss notices for 10.6 million messages in the two runs.

The goals were set against profiles that left out the cost of waking, on a machine where that was small. Here a publisher's core is about 80% busy at any of these rates, with either system.
Of Lineside's desk at 400,000 a second, while it still napped, a profile put 39% in the kernel's switch to it, and 24% in the library and the adapter.

Lineside alone was also run on a machine with no other work, at the trial commit named below with nothing turned off. The card and the spine had a core each. There were three runs of 11 s, with 1 s to finish,
and in one of them the host withheld much CPU.

| Load | Runs in which all came | p99 in ms, or how much came |
|---|---|---|
| One publisher, no loss, 1.5 million a second | 2 | 172, 872, 93% |
| … 2 million | 0 | 80%, 72%, 39% |
| One publisher, 2,000 topics, 1% loss, a million | 2 | 10.5, 13.4, 20% |
| … 1.25 million | 1 | 772, 61%, 35% |
| Two publishers, 2,000 topics, 1% loss, 1.5 million | 0 | 63%, 40%, 27% |

## What each change gains by itself

One desk, 50 topics, a million messages a second, a card and no loss. A trial build turns each change off by itself. The figures are the process's CPU for a message, with the load program's check, in seven runs of 3 s in shuffled order.
The trial is commit 77a57f0d.

| Turned off | Median, ns | Range | Cost of being without it |
|---|---|---|---|
| Nothing | 366 | 341–434 | |
| Trains (GRO) | 569 | 518–685 | 55% |
| C's handler, so `lineside_poll` in its place | 563 | 476–648 | 54% |
| Judging the path once for a train | 465 | 380–538 | 27% |
| Handing a message over without passing through the other kinds of event | 456 | 341–490 | 25% |
| Payloads left in the read buffers | 454 | 386–501 | 24% |
| The cheap clock for ages | 437 | 327–535 | 19% |
| Reading records without branches | 434 | 324–527 | 19% |
| Parity's ring only when it may be of use | 406 | 349–456 | 11% |
| All of them, and spooling only when the socket is filling | 1,008 | 738–1,065 | 175% |

**Only the first two and the total stand clear of the noise.** The rest are more than their shares of a profile would give, and an earlier series of three runs on another machine showed no gain for them at all. There the total went from 1,056 ns to 592.
Putting a stream's busy fields into four cache lines in place of seven, and prefetching from the spool, came from profiles and were not timed by themselves.

## Trains

With UDP GRO the kernel joins the consecutive datagrams of a group, and a desk reads up to 64 in one slot. Three things had to be made safe.

**False gaps.** Earlier trials saw gaps in up to 6% of packets on a network that lost none. The kernel holds each group's train until the end of its poll of the
card, and then lets the groups go in an order of its own. Every packet's trail says how far the publisher's other lanes have got, so the first train to be read
shows the others as missing. This happens to single packets too, once a socket asks for trains. A desk now keeps the latest trail that shows a gap, and follows it when its sockets are empty.
On real sockets with nine lanes and no loss, a desk counted 22,760 false gaps in 137,649 packets without this, and none in 141,091 with it (one run each).
A lane's own numbers are never reordered, so its gaps are still found at once. A desk whose sockets are never empty leaves a quiet lane's last packet to probes and heartbeats.

**One time for many datagrams.** A train's followers would seem to come with no gap between them, and a narrow link would pass for a wide one. So only its head is a sample of the link's width
and of the path's delay. That is also the short path: a follower that is next on its lane only moves the lane on. A scenario gives two desks the same losses, one in trains and one singly, and they must find the same gaps.

**Turning it on and off.** The kernel gives the length of a train's datagrams only while the option is set, so a train that waited across turning it off would be read as one datagram. It is therefore never turned off.
It is turned on only when a desk has seen 500 datagrams in 50 ms that could have been joined, so a calm desk pays nothing.
The kernel counts a dropped train as one drop, so the count of overflows is scaled by the mean length of a train.

One risk is left. The kernel joins datagrams for all sockets of a host's port if the one that it looks up has asked. A calm desk beside a busy one then sees lanes reordered, as behind a card with several queues. That was not measured.

## Handing over from the buffers that were read into

| Option | Why, or why not |
|---|---|
| Copy each payload into the inbox, as before | It is still the way for a backlog, the spool, the hold and a key. |
| Copy each packet once, whole | It keeps unwanted records, and still copies. Not built. |
| Refer to the read buffer, and copy out later if events wait | Lent events cannot be moved, so it needs a bound on buffers anyway. Not built. |
| **Refer to the read buffer, and lend at most eight** | Built. The bound holds by construction, and there is nothing to compact. |

The inbox checks whether a payload lies within the buffer that the driver has lent. So decryption, parity and merges need no second path: their bytes lie elsewhere, and are copied.
A large message is put together without zeroing its room first, and that buffer becomes the event's.

**We expected much more of this than it gave.** A copy of 240 bytes that are already in the cache is cheap, and its removal is hardly clear of the noise. With a card, a message of 1 MiB fell from 3.3 ms to 1.9 ms, by this and trains together.

## The clock

An age must err old, and `Behind` must come before the first old message, however slow the application is. So the time must be known for each message.
The kernel's coarse clock would have added up to 4 ms to every age, which matters beside a `max_age` of 10 ms. Instead one reading, plus 25 µs, serves until the processor's cycle counter has
moved by 12,500. That takes no more than 25 µs at 500 MHz or above. Other processors than x86-64 read the clock each time. A datagram's time is read once for each system call.

## Naps

A busy desk slept for 100 µs between reads. With trains that saves no CPU, since one wake-up already brings a burst, and a timer costs more than an interrupt in a virtual machine.
At 400,000 messages a second and 1% loss, the p99 was 0.80 to 0.82 ms with naps and 0.59 to 0.72 ms without, at 1,030 to 1,390 and 1,120 to 1,560 ns a message (three runs each).
A train now counts as one datagram when a desk decides whether to nap.

## The other interfaces

A subscriber's CPU for a message in µs, by `bench/interfaces/run`, on 32 quiet cores. Each is the median of three runs, before and after the changes above.

| | 240 B | 64 KiB |
|---|---|---|
| Rust | 1.27, 1.14 | 195, 202 |
| Rust, with a key | 1.30, 1.21 | |
| C | 1.28, 1.24 | 206, 198 |
| Python | 2.29, 2.24 | 259, 267 |
| Java | 1.83, 1.81 | 227, 238 |
| Keyed state | 1.30, 1.40 | |
| A feed of two members | 2.04, 1.98 | |
| `sub --raw` | 1.65, 1.69 | 267, 258 |
| `record` | 2.44, 2.18 | 477, 409 |
| Rust, with a card, at 800,000 or 100 a second | 0.68, 0.40 | 410, 336 |

Unless a row says otherwise, offloads are off, and the load is 200,000 small messages a second or 105 MB/s. **Without trains little has changed,** since the kernel's work for each packet and wake-up is most of the cost.

`record` was the worst. It has a subscriber and a watcher with the same patterns, and a watcher received the plain topics that its pattern matched, only to pass them over. So `record` read every packet twice.
A watcher now takes plain topics only from the members of feeds. The table is from before that. `record` and `sub --json` also write messages without serde, and `record` writes its file on a second thread.

Afterwards, with a card and 240 B, in µs a message (medians of three runs):

| Messages a second | Rust | C | Python | Java | Keyed state | Members | `sub --raw` | `record` |
|---|---|---|---|---|---|---|---|---|
| 200,000 | 0.76 | | | | | | 1.20 | 1.98 |
| 500,000 | | 0.44 | 1.51 | 0.94 | 0.67 | 1.14 | | |
| A million | 0.36 | | | | | | 0.67 | 2.66 |

**`record` has not reached 0.7 of a Rust subscriber's rate.** It kept up with a million a second in all three runs, and with 1.5 million in one, where Rust did in all three. Its CPU, on two threads, is still several times Rust's. It was not profiled.

## Two LANs

Four publishers sent one desk 423,000 messages a second on both LANs for 5 s, on eight quiet cores with offloads off. Before these changes and after, nothing was lost, the p99.9 was 1.3 to 2.5 ms,
and the desk took 0.59 to 0.68 of a core, with the lab's checks (three runs each). On four cores at 17fcd608 the desk was 2.5 s behind at 0.74 of a core. There the publishers, which also do the switch's copying, had filled the other three.
So the test bed may have caused the loss that was blamed on reading twice.

With its faults, `workloads/two-lans/desk-a-fails.toml` now keeps every promise on six cores. In three runs nothing was lost, the desk took 0.54 to 0.62 of a core, and its p99.9 was 44 to 150 ms. The old code was not run on those cores.

A second copy is about a fifth of the desk's work, and three quarters of that is the kernel's. Trains are the cure for that part, where a card makes them. **A duplicate is not nearly free without them.**
Hashing only a datagram's ends would save 3%, and was rejected, since a datagram that differs in any byte must suppress nothing. Filtering one LAN in the kernel was rejected, since both must stay live.

## What is left: the cliff

*A later trace found [other causes](a-desk-that-is-behind.md#a-busy-desk-after-a-pause), so the cure below was not needed.*

A lane keeps its packets for 150 ms. A desk finds a gap when it *handles* the next packet, not when it reads it into the spool. So once it is 150 ms behind on a lossy link, its NAKs are refused, and each gap waits for a fetch.
Most records then pass through the reorder buffer, whose memory is cold or new. In one profile on 2,000 topics at 1% loss, a message cost 700 ns while the desk kept up at 700,000 a second, and about 2,000 ns once it had fallen behind at a million. It does not recover while the load lasts.

The cure is to show a lane's header to the lane as the datagram is spooled, and to spool the repair too. It was not built. The judgements of a gap, such as whether a crowd is back from one cut, would have to move with it, and the simulator's spool must do the same.
A second thread for reading would move only the kernel's copy, which is a seventh of the work, so it was not built either.

## Wrong guesses

- The first profile put 36 ns a message on passing a small structure to a closure. The time was that of earlier stores, to the parity ring and the inbox, which that load had to wait for.
- The first spinners that metered the CPUs read the clock without a pause, which is hard on the core's other hardware thread. They now pause.
- Half of Aeron's CPU at 600,000 messages a second cannot be had by cutting the library. Between 400,000 and a million a second, each further message cost about 270 ns, so about 30 µs of each 100 µs tick was the fixed cost of being woken. Aeron pays that too.
