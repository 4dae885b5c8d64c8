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
in 24 s, and most messages were lost. The cases then published 400, and now publish 2,000 again. KVM did not boot the guest here. A second emulated processor, and passing packets in batches, about doubled what they carry.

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

The `together` cases end before the last dozen publishers have had their turn, so only the `staggered` ones show a full table. Busy publishers now [take turns too](bugs/busy-routed-publishers-start-together.md).

Random faults among routed publishers (`scenarios/chaos.rs`) found a publisher that spun, when a shadow's probe fell due just before its lanes opened. The last run in each row came after that was mended.

## With few lanes at first

Real processes and emulated routers, on 8 cores to themselves, while the rest of the machine was busy. [What was changed](bugs/busy-routed-publishers-start-together.md), and [for a desk beside the publishers](bugs/desk-on-the-publishers-network.md).
**All 15 cases passed,** in several sittings and not as one `make test-networks`. Each ran once but `sparse-beside`, which ran three times and once had only 0.07 s to spare. Nothing was lost.

| Case | Each heard within | Latest message | Entries |
|---|---|---|---|
| `sparse-busy` | 1.5 s | 3.4 s | 292 |
| `sparse-beside` | 2.2 s each time | 4.9 s, 2.4 s, 1.9 s | 194, 214, 237 |
| `light-beside` | 2.5 s | 1.9 s | 244 |
| `sparse-together` | 1.5 s | 1.2 s | 290 |
| `sparse-staggered` | 0.7 s | 2.0 s | 995 |
| `ssm-together` | 0.5 s | 1.0 s | 242 |
| `ssm-staggered` | 0.2 s | 0.6 s | 507 |

**At a20744f, with other changes merged, `sparse-busy` then lost 30,149 of 140,781,** and `sparse-beside` passed (3.8 s). Neither was repeated. The machine's load was 32, and each process took over half as much time again as in an earlier run.
The first router sent its first registers after 1.7 s, where earlier captures show 0.4 s for the same heartbeats. So the lanes' trees stood only after 6 to 7 s, and the lanes had opened by the clock at 3.5 s. The merged changes were not ruled out as a further cause.

The `together` cases end while most publishers have two or four lanes, so only the fake clock has shown all of them come. Each draft before it was run too:

| Code | `sparse-busy` | `sparse-beside` |
|---|---|---|
| Unchanged | **Lost 55,758** | **5.35 s late** |
| One lane each | **Lost 7,433** | |
| Probed early and often | **Lost 3,841** | |
| What was held is let out gently | **7.0 s late** | Passed |
| Held from the start, and the lighter feeds too | Passed | **A false `Behind` of `>`,** at a desk that had lost the standby group |
| The lighter feeds are not held, and the last to start is greeted | | Passed, **5.37 s late,** passed |

## With lanes that wait for their probes

Real processes and emulated routers, on five cores or (\*) eight, of a virtual machine whose load was 30 to 65. **Every run failed,** before and after, by messages lost at far desks. All on five cores also broke promises: where that was looked at, notices were late.
They cannot tell starved routers from a fault of the bus, and no run was made on an idle machine. *Before* is ec06b6e.

| Case | Lost before | Lost after | Of |
|---|---|---|---|
| `sparse-busy` | 98,438; 40,618\* | 70,592; 30,197\*; 85,246 | 140,781 |
| `sparse-staggered` | 81,385; 47,126\* | 55,863 | 227,038 |
| `sparse-together` | 3,682\* | 35,367 | 140,781 |
| `sparse-beside` | 487\* | About half | 174,718 |
| `ssm-staggered` | 21,073\* | Not run | 227,038 |

## On an idle machine

At cfd3108, with real processes and emulated routers on 16 cores of an idle machine, **`make test-networks` failed: 10 cases passed, and 5 did not.** Four lost messages at far desks, with notices, and in `ssm-staggered` six notices were up to 34 ms late.
In `pim-down`, `top` said `BEHIND` and not `DETOURED`, and nothing was lost.

The other columns are single runs on 8 cores that ran nothing else, while the rest of the machine was busy, with a lab that also read the routers' counters. Each cell gives the messages lost, or else the latest.

| Case | cfd3108, idle | 072a245, which had passed | cfd3108 | With the fixes below | Of |
|---|---|---|---|---|---|
| `sparse-together` | **1,450** | **1,116** | **769, 3,711** | **125, 17, 596** | 140,781 |
| `sparse-staggered` | **18,746** | | | 1.3 s | 227,038 |
| `ssm-staggered` | **24,152** | 2.5 s | **5.9 s** | 3.0 s, 3.4 s | 227,038 |
| `sparse-busy` | **26,168** | | | **13,376, 21,986** | 140,781 |
| `sparse-beside`, `light-beside`, `ssm-together` | 4.4 s, 2.4 s, 4.1 s | | | | |

Where there are several runs with the fixes, the first was of a draft, and the last of 7a155fd. In that run of `sparse-busy` five notices were late too, the first by 0.1 s.

The old code now fails `sparse-together` too, so the emulation is slower than it was. The first router has next to no idle time from the first second on, at about 10,000 packets a second. But the bus was making it worse, and `ssm-staggered` took twice the trees that it had.

| Cause | Fix | Test |
|---|---|---|
| Each publisher used up to 13 lanes for two audiences | [One lane for each audience](bugs/few-first-lanes-overfill-slow-ports.md). `ssm-staggered` took 231 entries, and not 844 | `routed_publishers_that_start_together_cost_…` |
| A desk that the routers had strained passed for flooded, and drew more lanes. A fix of ours had caused this | Only one whose own link is full does | `only_a_desk_whose_link_is_full_hurries_more_lanes` |
| Four desks' holes opened shadows, whose registers kept the lanes' trees from being finished | For 0.4 s for each publisher, a shadow must spare 512 KiB (`publisher/mapping/shadow_cost.rs`). A small crowd behind a narrow link catches up more slowly meanwhile | `a_few_desks_get_no_shadows_while_…` |

**Left.** Until their trees stand, far desks live on their leases, which the routers' jitter of 10 to 100 ms cuts to about the feed's own rate. So what they missed in the first 3 s is not paid for 7 s or more.
To fetch no more than ten times a second lost 1,204 by itself and 22 with the fixes, which is within what runs differ by, and was not kept.

**The whole of it at d5e542b** ran on 10 cores of a machine that was otherwise partly busy: **13 cases passed, and 2 failed.** `sparse-together` lost 3,382 of 140,781 and `sparse-busy` 5,340, with notices.
The latest message took 0.6 s in `sparse-staggered`, 2.9 s in `ssm-staggered`, and 4.7 s in `sparse-beside`. `pim-down` passed.

## Every run on the present recovery

These came before.

### With the cores to itself

At 072a245, with release builds, real processes and emulated routers on 8 cores that ran nothing else. At most 2% of their time was stolen. Each case ran once. **13 of the 15 passed, so `make test-networks` failed.**

| Case | Result | Each heard within | Latest message | Entries |
|---|---|---|---|---|
| `forgotten`, `switch-restart`, `no-querier`, `full-table`, `classes` | Passed. Back on multicast within 0.95 s | | | |
| `tunnel`, `pim-down` | Passed | | 0.39 s | |
| `small-ttl` | Passed | | | |
| `sparse-together` | Passed | 1.2 s | 0.8 s | 523 |
| `sparse-staggered` | Passed | 0.5 s | 1.6 s | 986 |
| `ssm-together` | Passed | 0.5 s | 3.6 s | 467 |
| `ssm-staggered` | Passed | 0.2 s | 1.4 s | 474 |
| `light-beside` | Passed | 3.5 s | 2.9 s | 407 |
| `sparse-beside` | **Lost 25** of 174,718, at far desks | 3.7 s | **never** | 602 |
| `sparse-busy` | **Lost 20,915** of 140,781, at far desks | 2.5 s | **never** | 1,085 |

Every loss had its notice. In `sparse-busy` publishers sent 135 MB of catch-up for 37 MB of data, and most were not current at the end. We infer that the routers could not forward it while they built trees.

### On a starved machine

Real processes and emulated routers, on 8 cores of a virtual machine whose other cores were very busy. *Load* is its load average, for 32 cores. At a load of 120, a third of the 8 cores' time was stolen by the machine's host.
*Before* and *after* are of the standby group and the turns of busy publishers. Builds *before* are release builds, and those *after* have assertions on. Windows are 10 s, and the forty publish 2,000 messages a second unless it says otherwise.

| Case | Code | Load | Result |
|---|---|---|---|
| `sparse-together` | Before | 67 | Passed. Heard within 1.2 s, latest message 1.1 s, 479 entries. The first router took in about 10,000 packets a second |
| `forgotten`, `switch-restart`, `no-querier`, `full-table`, `small-ttl` | Before | 66 | Passed. Back on multicast within 0.8 s |
| `tunnel` | Before, after | 66, 98 | **Failed** both times: [all packets were split](bugs/unsteady-tunnel-splits-for-all.md). Nothing lost |
| `pim-down` | Before | 66 | **Failed** for `Behind` of `>`, which is owed: the case had not told the checker of its fault. It now allows for that alone. Nothing lost |
| `pim-down` | After | 98 | **Failed:** a message took 1.28 s, of 1 s allowed. Nothing lost |
| `sparse-busy` | Before | 69 | **No run:** a router hung as it booted. The lab now boots them a second time |
| `sparse-busy` | Before | 96 | **Lost 122,961** of 140,781 |
| `sparse-busy` | After, two drafts | 98, 120 | **Lost 126,190 and 119,198** |
| `light-beside`, at 400 a second | Before, after | 55, 116 | **Lost 39 and 936** of 34,608 |
| `light-beside`, with twelve publishers, on shared cores | After | 120 | Nothing lost, and all on multicast within 6 s. **Failed:** a message took 12.5 s |
| `sparse-beside` | After | 98 | **Lost 77,995** of 174,718 |
| `sparse-together` | After | 116 | **Lost 82,571** of 140,781 |
| `ssm-staggered` | After | 120 | **Lost 33,822** of 227,038 |
| `sparse-together`, twice running | Before, after | 113, 99 | **Lost 46,827 and 54,291** of 140,781, with about a third of the time stolen. So the code that passed the first run fails alike on a starved machine |

`classes`, `sparse-staggered` and `ssm-together` were not run, for want of cores. What the emulation can carry was not measured with plain UDP.

## What is known of each case

| Case | Test | State |
|---|---|---|
| The control group is lost and lanes are not | `a_desk_that_lacks_only_heartbeats_loses_nothing`, and its kin | [Fixed](bugs/only-heartbeats-lost.md) |
| Multicast has failed, and a new publisher starts | `a_desk_on_copies_finds_a_new_publisher_at_any_port_of_a_host_that_it_knows` | [Fixed](bugs/new-publisher-without-multicast.md). See also [successors](bugs/successor-missed-as-multicast-fails.md) |
| A tunnel with loss, or after congestion | `found/tunnel_with_loss.toml`, `found/tunnel_after_congestion.toml`, the lab's `tunnel` | [No loss](bugs/tunnel-found-late.md). [No longer splits for all](bugs/unsteady-tunnel-splits-for-all.md) |
| A switch forgets, with many desks and large messages | `a_rack_that_its_switch_forgets_is_always_current_again_within_a_window_of_one_second`; `forgotten` and `switch-restart`, now with a window of 10 s | Those two pass. [With a window of 1 s](bugs/held-to-the-unicast-budget.md), see there |
| Forty busy publishers start together in sparse mode | `forty_busy_publishers_that_start_together_do_not_swamp_the_rendezvous_point`, `sparse-busy` | [Partly fixed](bugs/busy-routed-publishers-start-together.md): not if the routers are slower still |
| 2,000 messages a second across the routers | `sparse-*`, `ssm-*` | Restored. They pass with the cores to themselves, and lose messages on a starved machine |
| A desk on the publishers' network | `a_desk_on_the_publishers_network_costs_the_far_ones_nothing`, `sparse-beside`, `light-beside` | [Fixed](bugs/desk-on-the-publishers-network.md) |
| Over 32 `sources` through a Linux bridge | `a_desk_hears_the_last_of_forty_sources_though_a_bridge_keeps_only_32` | Fixed |
| A publisher that `sources` or `ttl` shuts out | `a_publisher_that_only_other_publishers_hear_is_found_by_unicast`, and its kin; `small-ttl` | [See there](bugs/publisher-shut-out.md) |
| Beside a paused desk or a publisher, under IGMPv2 or in sparse mode | `a_forgotten_desk_loses_nothing_and_meets_new_publishers_though_a_neighbour_holds_the_control_group` | [Fixed, unless the neighbour was paused while deaf](bugs/forgotten-beside-a-paused-desk.md) |
| Multicast fails for more desks than the budget | `some_thirty_desks_with_no_multicast_lose_nothing_of_a_light_feed` | [See there](bugs/over-the-unicast-budget.md) |
| A full table that floods | `a_crowd_that_fills_its_switchs_table_costs_its_neighbours_nothing` | [See there](bugs/full-table-floods.md) |
| `ssm-staggered` | That case | It passes with the cores to itself |
| A routed publisher crashes in its quiet start | `a_desk_that_is_out_of_the_control_group_is_told_of_a_routed_publisher_that_crashes_in_its_quiet_start` | [Fixed](bugs/crash-in-a-quiet-start.md) |
| Two classes, where live data fills the link | `a_crowd_in_the_lower_class_catches_up_on_ports_that_live_data_nearly_fills` | [Open](bugs/lower-class-starves.md) |

## The rules for opening lanes, in full

To spare the routers, a publisher with `ttl` above 1 has no lanes for its first second. Those that start together share forty lanes between them, and ten more each second, unless a lane would carry over 128 kB a second.
Over twenty therefore begin with one lane each: forty open theirs after 3.4 to 3.7 s, and have all their lanes within 100 s. Until then a desk gets more that it does not want, unless there are so few desks that each mix of them can have a lane. So one whose lanes carry over 16 kB a second, or fill a strained desk's link, doubles them about once a second. Fewer open their lanes in turn, the last of twenty after 13 s. Meanwhile desks fetch
its messages, which come up to 100 ms later than they would. If copies for all its desks would pass 64 KiB a second, the turns are shorter: 0.1 s for one alone, and 3 to 7.3 s for forty that need several lanes, but never over three quarters of the window.
Behind slow routers a crowd waits on, up to that limit, until most desks hear its lanes.
For its first 0.4 s for each publisher on the bus, a publisher opens a shadow only if copies for all its desks would pass 512 KiB.
If copies for a hundred desks, or for as many more as it has, would pass `unicast_budget`, or those of the whole crowd 4 MiB a second, its messages wait for its turn, and desks are `Behind`. With `sources` there is no rendezvous point to spare, and a busy publisher does not wait.
