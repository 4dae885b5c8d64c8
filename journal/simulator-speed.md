# Why the simulator is no quicker

**The problem.** The whole of `peak` at full size takes ten minutes of 32 cores, which sets how many designs can be tried in a day. We wanted it
several times quicker, with no check lost and the same report for a seed. **We did not get there, and changed nothing.**

All figures are for the recovery of f6e956b.

## Where the time goes

`perf record -e cpu-clock`, on the first 0.9 s of `peak` at full size, with 32 threads and huge pages on an idle machine. Three runs agreed to within a point.

| Share | Whose |
|---|---|
| 13.5% | The subscriber's `Feed::receive`. On one thread, half of it is the first touch of a stream |
| 15% | `handle_waiting_datagram` and `hear_on_lane`: the first touches of a publisher's state, and of its lane |
| 17% | The ring of recent packets: `hear_data`, and the copying, comparing and searching under it |
| 14.5% | `Process::run`, with the checker inlined. On one thread, two fifths of it are the checker's slot and its histogram |
| 15% | Threads that wait for the end of a round |
| 2.5% | Links and switches |

In each function, one to three loads take most of the samples. A pointer chase on the busy development machine took 6 ns in 0.5 MB, 17 to 50 ns in 4 MB and
170 to 230 ns in 16 MB. A desk may run only 200 µs ahead, because a NAK from any desk can change what all are sent. That is some 24 packets, spread over 40 publishers and
170 lanes, and then 33 other desks use the core's cache. So nearly every first touch misses, and each tells where the next is.

If the checker, the switches and all waiting cost nothing, a run would be 1.5 times quicker. The rest is the protocol's own state, which a real desk keeps in a cache of its own.

## What was tried

Seconds to simulate the same 0.9 s and the second before it, on a machine that ran nothing else. The runs alternated, and all twelve gave the same report.

| Change, by itself | Three runs | |
|---|---|---|
| None | 32.3, 30.3, 29.9 | 7.1 to 8.7 s of each of these six goes on the second in which everyone subscribes |
| Huge pages | 26.6, 28.5, 28.2 | 7% at the median. `make sim` and the large swarm already ask for them |
| Huge pages, and prefetching | 29.1, 35.3, 33.5 | No gain |
| Huge pages, and every ring shared from its first byte | 28.5, 34.0, 44.8 | No gain in time. 5.4 GB for 7.4, at this point of the run |

In the second and third runs of the last two rows the machine's host took its CPUs away for 73 and 150 s in all, so only the first of each is clean.

**Prefetching** went over a round's packets four times before the desk ran: for the publisher's state, its list of lanes, the lane with each record's stream and checker's slot,
and the ring's slot. We expected the misses to overlap, and the time to halve. `hear_on_lane` and `handle_waiting_datagram` did fall from 15% to 6% of a one-thread profile, but the prefetching
took 11% itself, and `Feed::receive` kept most of its share. It was one crude try, which fetched the whole of a publisher's state for each packet. A better one would have to know
the subscriber's layout line by line, and put unsafe code into the protocol's crate for the simulator's sake alone.

**Longer rounds** would bound what locality can give, so we made the links 10 and 100 times longer, with 68 desks on one thread. On a crowded machine the same run took 51 s and then 117, so
this showed nothing. It also changes the workload.

| Not built | Why not |
|---|---|
| Run desks ahead, and roll back | The desks send 180,000 packets a second between them, so every round would be rolled back |
| Let a desk lag until it must send | It misses a packet every 0.8 ms, and the simulator would have to know what makes the protocol send |
| Check deliveries in batches | At most 6%, and the checker is the part that must stay plain |

**What is left** is in the subscriber: fewer cache lines touched for each packet. That also helps a real desk whose application fills the cache.
