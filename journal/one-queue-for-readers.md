# One queue for a process's readers

**The problem.** Each connection to a history had a thread, a file and buffers, with caps for each history and none for the process. Outside tests showed, on real processes:
60 slow desks aborting a publisher under `ulimit -v`; 78 to 93 of 100 desks giving up a sound history, since a waiting reader sent nothing; and one host without the key holding all 256 connections.

**The design.** A connection has no thread. A gate for each history takes it through the handshake, one thread watches the sockets of the whole process, and a few workers take turns from one queue.
[The protocol's page](../docs/protocol/history.md#the-readers-queue) has the limits.

Only the first window was built and measured. The other alternatives were set aside by reasoning.

| Question | Chosen | Set aside |
|---|---|---|
| Threads | epoll, and up to 8 workers | Smaller caps on threads: any cap that fits `ulimit -v` lets a few slow desks hold every place. tokio: a runtime in every program that uses the library, which would also have to survive forks |
| Signs of life | An empty value, for desks that ask by a byte after their request, which 51845137 ignores | A new kind of reply, which 51845137 takes for a failure. `Busy` for all: a desk loses its place, and never gets a read that takes over 2 s |
| Replay | Remember openings that no request has followed | A time or the publisher's epoch in the opening: 51845137 could not read that, so desks would need a fallback, which could itself be replayed. Remembering every opening: desks' own surveys would flush the table in minutes |
| A full gate | Displace, and never stop accepting | A least stay for each stranger: the kernel's queue then fills, and desks wait in it behind the attacker |
| The window | A share, which grows until the round trip shows a queue | The share plus 0.75 times the rate times the least round trip: that counted on the kernel's doubling, but its records took 40% of the buffer, and a desk 20 ms away read only 1.2 MB a second (real, two runs). The kernel's own tuning, which fills a narrow link's queue in front of live messages. BBR, which a host may lack |
| The LAN | Measure the connection, and try the other if it crawls | The live subscriber's `PathDown`: it comes after the visit has begun, and says nothing of a small MTU |
| A failed read | `Busy` for 3 s, and then a hole | A hole at once: a disk that fails for a moment would cost a desk its whole backlog |

Patterns are matched by a tree of tokens. Before, each block's topics were tried against each pattern, which made one desk with 300 patterns take 5 s for 400,000 messages.

**Measured** on real processes in network namespaces, with the dev build, on four cores of a busy machine. Each is one run.

| Scene | Result |
|---|---|
| 300 desks with 300 patterns each resume from 94 MB, with the publisher on two cores | All had everything in 35 s. The publisher grew by 4 MiB, and had 6 threads. A live desk was never `Behind` |
| A desk 20 ms away, beside 33 slow ones | It caught up with 10 s of a feed of 2 MB a second in 1.6 s |
| 25,000 silent or one-byte connections a second, from 200 addresses | 15 of 15 resumes were whole, each within 0.15 s |
| This release and 51845137 write one folder in turn, under a key | Either's desk read all of it from either's publisher |

The benchmark behind the figures in [history.md](../docs/history.md#speed) has not been run again.

**What it costs.** A process with a history has one more thread. A turn opens its file again, and reads up to 128 KiB twice. Packets are 15% smaller than Ethernet allows.
A reader that connects while a queue stands takes the queue for distance, and adds to it, by up to about 125 ms of the link.
