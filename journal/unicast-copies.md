# Where multicast does not reach, the publisher is the router

**The problem.** Behind a PIM router whose multicast broke for 20 s, a desk froze for 19.8 s and lost 4,899 messages, although unicast worked throughout (real, one desk, 0323831).
A laptop or a pod could not use the bus at all.

| Option | |
|---|---|
| An open-ended Fetch, as from a desk that is off the lanes | It has no parity, and a sweep lets messages gather for 8 ms or more, where the aim was a p99 of 2 ms. Heartbeats and new names would need a second mechanism. Not built. |
| A relay process | A server, and a hop. Not built. |
| **Copy each finished datagram to the desks that ask** | Chosen. Lanes, parity, NAKs and catch-up did not change, and fragments for [a tunnel](path-mtu.md) fit at the same place. |

The price is that a copy brings a lane's parity, probes and unwanted topics too.

**Silence is not enough to ask on.** After a cut, or a publisher's pause, every desk would ask at once, and the copies would arrive together with the recovery. So a desk knocks, and asks
only if multicast stays away after the answer. That costs 100 ms: it is served about 0.35 s after the failure, just before it would say `Silent`.

**The budget admits whole desks.** Shared equally among 1,080, it would leave every one of them behind. Each desk is priced by the measured rate of its lanes, and
fetches are held to what is left, or a desk could get round the budget by leaving the lanes.

| Workload, at 303f265 | |
|---|---|
| `lineside-lab sim workloads/peers.toml`: ten desks with copies and ten with multicast, 50,000 msg/s each, 1% loss | Simulated: p99 1.17 ms against 1.14 ms. Each of four publishers uses 0.10 of a core, and 21 MB/s of its budget. |
| `lineside-lab run workloads/peers.toml` | Real, on one overloaded machine: nothing lost in six runs. In the two where a desk waited for a CPU 27% of the time (with a later recovery), p99 was 5.1 and 10.2 ms against 4.6 and 7.9. In four busier ones it was 46, 739, 1,110 and 1,361 ms against 28, 55, 221 and 59. On a quieter one, at c8b4d2e, it was 2.1 to 2.2 ms against 1.9 to 2.0 in three runs. |
| `lineside-lab sim workloads/multicast-fails-light.toml`: 1,080 desks lose multicast for 3 s | Simulated, two publishers, 8,000 msg/s: about 25 desks are served. A publisher's link peaks at 131 Mbit/s, half its budget. Nothing is lost, and all are current 0.57 s after the end. |

Copies go after the lanes, so a publisher that is short of CPU starves them first. That probably explains the worst real runs.

**Wrong guesses**

- A desk lost its place when its stream moved, because for a moment it was priced for both lanes. A place is now lost only after 150 ms over the budget.
- A desk that was refused went on getting Welcomes, which would have put off the expiry of its gaps for ever. Expiry now goes by heartbeats and records.
- Answering every Greeting with a Hello let messages overtake `Back` after a long silence. Only a desk that needs something answers.

**What the swarm found.** At first it took any desk that never has multicast for healthy, and 14 of 30,063 worlds failed. In six the copies did not fit the budget, and desks were told so. The
rest had publishers in a crash loop, with lives too short for a knock to find; in one of those the simulator also moved a publisher to a new port, which a real one does not do. Both limits are now
in the promises, and such worlds lose their multicast only for a time. Then none of 37,169 failed (`lineside-lab swarm --promises-only --from 200000000`).

## Finding publishers, from behind NAT

A publisher takes the first free port of a small range, and a desk knocks at each: ten times a second where one is likely, and once a second elsewhere. One fixed port would need a process on each host
to hand out the others, and `SO_REUSEPORT` gives a desk's datagrams to only one of those who share it. The desk speaks first and keeps speaking, so a NAT keeps its mapping. If it forgets, the next Welcome brings a new token.

The envelope was bound to both ends' addresses, which a desk behind NAT does not know. Now only the publisher's counts for such a desk. That is the binding that matters: a heartbeat sent on from elsewhere would divert a desk's requests.
