# Across PIM routers

**The problems,** on two Linux routers with FRR 8.4. Of 40 publishers started half a second apart, a desk heard 11 in 52 s. The routers held 5,295 (S,G) entries for
1,024 groups in sparse mode, and 31,092 in source-specific mode.

## One new source every 3 s

If a group has members on a sender's own network, Linux takes the sender's first packets for ones on the wrong interface, and tells the daemon of those once in 3 s.
Publishers were such members, to hear each other.

| Option | With 8 to 12 bare UDP senders |
|---|---|
| Desks ask for each missing sender by name, on the same group | FRR stopped forwarding the group altogether. |
| The same, on a second group | FRR ignores named senders outside 232/8. |
| **Routed publishers keep out of the control group, and repeat their heartbeats to each other on its shadow** | Each was heard within 0.2 s. |

It costs a routed publisher its heartbeats twice. A desk on the publishers' network brings the delay back, on Linux routers in sparse mode. That is reported
(`unheard_hosts`), and `sources` cures it.

## Groups that stay put

Each publisher had a run of groups, worked out from who was there, so a newcomer shifted everybody. A router remembers a sender's old groups for 210 s.

| Option | Entries for `G` groups, by arithmetic |
|---|---|
| Draw lots for each group | About 1.4 G, and uneven shares ([the first version](topic-map.md)). |
| Keep what is in use, and give up only what a newcomer takes | 1.7 G, since the first twenty of forty take everything and must hand half of it on. |
| **The same, and a routed publisher starts with a fortieth, and may double that every 210 s** | Little more than is in use. |

Shadows can double any of these, and we did not want a limit that holds only while nothing goes wrong. So on a routed bus lanes take half of `groups`. The price is
coarser lanes, and most of all for a few publishers in their first minutes. Publishers that start together on one network get the groups that they always did.

In source-specific mode, each lane is now joined for its own publisher: the second option of [the earlier decision](source-specific-multicast.md).

## The routers in the test

They are emulated, and forward about 10,000 packets a second. The first workload, of 2,000 messages a second, offered more than that with its probes and heartbeats: the first router dropped 113,858 packets
in 24 s, and most messages were lost. The cases now publish 400. KVM did not boot the guest here. A second emulated processor, and passing packets in batches, about doubled what they carry.

## Shadows made it worse

The rendezvous point handles about 250 registers a second, and every packet of a new (S,G) is one until it answers. All desks miss a new lane's first messages meanwhile, so they became a crowd, and each
shadow was one more (S,G). From about the twentieth publisher it never caught up, and 3,663 of 45,178 messages were lost. We first blamed our reminders, but it was no better without them. Now a routed publisher
opens a shadow only if copies for all its listeners would pass 16 KiB (`publisher/mapping/shadow_cost.rs`).

## Measured

Real processes on a busy machine: 40 publishers, 2,000 topics, 5 desks, `groups` 1,024, and a crowd that catches up at the end (`make test-networks CASES='sparse ssm'`).
Each cell has one run before recovery was rewritten, and one after.

| Case | Each publisher heard within | Latest message | Lost | Most (S,G) entries |
|---|---|---|---|---|
| `sparse-staggered` | 2.5 s, 0.5 s | 2.4 s, 0.3 s | 0, 0 | 1,107, 488 |
| `sparse-together` | **5.3 s, 13.2 s** | **9.6 s, never** | 0, **1,079 of 27,887** | 1,049, 661 |
| `ssm-staggered` | 0.5 s, 1.2 s | 0.8 s, 1.6 s | 0, 0 | 1,072, 797 |
| `ssm-together` | 0.3 s, 0.5 s | 0.5 s, 0.2 s | 0, 0 | 1,084, 492 |

The limit for both times is 5 s, so `sparse-together` failed. A publisher that is first heard after more than its window has lost messages, and the notices are late.

## A quiet start

Captures on the routers' links showed what queued ahead of a publisher's first heartbeat. Each publisher began three trees at once (the control group, its shadow and the spare group), and then up to 13 for lanes. The first router
took up to 2 s to send any register, and then sent some 900 a second. Registers for lanes kept both routers from the joins that would have ended them.

Now a routed publisher begins with slow heartbeats and no lanes, and desks fetch. Those that started together open their lanes in turn (`publisher/quiet_start.rs`). Every run of `sparse-together`, with real processes on 8 cores of a busy machine:

| Design | Each heard within | Latest message | Lost of 27,887 | Entries |
|---|---|---|---|---|
| Unchanged | 4.7 s | **5.04 s** | 0 | 661 |
| Few heartbeats, and no lanes, until some desk answers. The near desk answers at once, so it spared nothing. Two runs, the second with a stall of the machine of 7 s | **never, 26 s** | **never, never** | **16,622, 10,132** | 677, 532 |
| Slow beats and no lanes for 5 s, and then all open at once | 2.0 s | **never** | **390** | 205 |
| Turns of 250 ms, from 1 s | **7.5 s** | **never** | **881** | 553 |
| **Turns of 500 ms, after 1 s and 100 ms for each publisher.** Three runs | 1.7 s, 2.0 s, 1.2 s | 1.3 s, 3.7 s, 0.9 s | 0, 0, 0 | 354, 202, 357 |

The second of those three shared its cores with a build and tests, as did all but the last run in each row below. Nothing was lost in any.

| Case | Each heard within | Latest message | Entries |
|---|---|---|---|
| `sparse-staggered` | 0.7 s, 0.5 s | 4.1 s, 0.4 s | 573, 635 |
| `ssm-together` | 0.5 s, 0.2 s | 3.9 s, 0.3 s | 196, 413 |
| `ssm-staggered` | 1.7 s, 3.6 s, 0.2 s | **9.5 s, 8.1 s**, 0.5 s | 783, 581, 1,185 |

A capture of the second late run showed the publishers themselves all but stopped for over a second, and the first router dropping packets. We take both for want of cores, but did not run the old code under that load.

The `together` cases end before the last dozen publishers have had their turn, so only the `staggered` ones show a full table. A publisher that is too busy to wait has not been tried in a crowd.

Random faults among routed publishers (`scenarios/chaos.rs`) found a publisher that spun, when a shadow's probe fell due just before its lanes opened. The last run in each row came after that was mended.
