# Stalls and bad cables are no full link

**The problem.** Desks that came back from a cut lost messages that had seconds left, on links with plenty of room. It happened on busy cores, and on links that went on losing packets.
Both were listed as untraced, or as needing a short window. Both turned out to be ordinary, with the default window.

Times are seconds from the end of the cut until the desks are current. *Old* is 0d76491d.

## Busy cores

The scene is real: four publishers of 3,000 messages a second in all, six desks and 64 spinning processes, on four cores, with 1% loss. Four desks are cut off for 7.5 s, and two of them have no multicast.
We logged every review of each desk's speed. Each row is one run, beside other work on the host.

| | Lost | Current after |
|---|---|---|
| Old | 10,338 | 8.9 and 9.8 |
| Stalls at both ends are told from queues | 155 | 6.2 and 6.3 |
| A debt at risk keeps its gain | 0 | 4.5 and 5.4 |
| Both (chosen) | 0 | 3.1 and 3.1 |

**More runs showed that the first old one was its worst, and that the scene is not cured.** They are on five other seeds, and four were in turn with old. Each gives the later of the two times, and the messages lost.

| Seed | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|
| Old | 6.0; 0 | | 5.3; 0 | 8.1; 0 | 4.0; 0 |
| New | **8.4; 77** | 3.4; 0 | 2.4; 0 | **4.9; 1** | 3.8; 0 |

So desks are usually current sooner, but fewer losses are not shown. Seeds 4 to 6 of the new build were logged. In the two longest logs, the desks asked for up to 32 feeds and saw no congestion,
while one publisher held its shadows at half a feed for over a second. That is its limit for shadows that seem unused (`take_census`), and members get no replays meanwhile. Why they seemed unused is the next thing to trace.

In the first run, the old speed stayed at 0.15 to 0.6 feeds, where 0.75 was needed. A cut takes the gain to nothing, and that needs a second to come back, so two false cuts a second pin the speed. The log showed two sources of them.

**The desk's own stall.** After a wait of 55 ms for a core, the first batch from the socket is full and old. That counted as a queue, though the next read emptied it. It must now outlast a step.

**The publisher's stall.** It stamps a batch and then sends it, and can lose its core in between. Stamping later cannot cure that, since the kernel reschedules inside `sendmmsg`.
To a desk it looks exactly like a burst of other people's traffic, so the publisher now says that it stalls. A batch has left by the next stamp, which gives a lower bound for its time on the path.

- We did not have the publisher state the length of its stalls, for desks to tolerate. That would blind them to a real queue of that length, just when a publisher in fits sends bursts.
- We did not use the lower bound for every publisher. On a thin feed it hides any queue that is shorter than the gap between packets.

This alone cures `repeated_stops_of_over_50_ms_do_not_leave_a_publisher_seconds_behind_its_feed` (fake clock), which was 4.8 s behind. Its desk no longer asks for the cheapest price.

**Signs will still be false at times,** as when a virtual machine is stopped whole. So while a debt is at risk, a cut leaves the gain alone unless the link is surely full.
A floor at the needed speed was considered and not built: it would jump there before a narrow link could show itself.

## Ticks and a stock socket

`ticks_that_overflow_a_stock_buffer_freeze_no_desk` no longer overflowed anything, since desks read ahead. It still froze desks for 289 ms in 1 of 15 simulated runs, where the rest had 118.
Between ticks the bus looks small, and on a small bus any lasting wait passed for a full link. The cheapest price then spreads a tick over 250 ms.
A desk now takes a wait that it has seen in its own sockets for a shortage of CPU, on a bus of any size. None of 39 runs then froze for over 118 ms. That is weak proof, since the fault was rare.

## Two LANs at full load

`workloads/two-lans/desk-a-fails.toml` lost 1.4 million of 7.2 million messages on four cores, and none on eight (real, one run each, and the first with the old build).
On eight, the desk's sockets were 0.3 to 0.7 s behind before the first fault, as it read 200,000 packets a second. The processes took 7.2 cores. So the failure of a LAN is not the cause, and nothing was changed.
A desk that is behind could leave the lanes of one LAN, which would halve its reading. That was not tried.

## A queue of three packets, which is not cured

Such a queue is under 4 ms long, so it never counts as standing, and its overflow of a tenth is not heavy. A crowd can then stay in a state where it fetches what its own fetches have overflowed.
`sixty_desks_behind_a_lossy_link_that_is_over_half_full_lose_nothing` had passed only on its own seed. Other draws of that test are other worlds, which hid this. The same world, for 8 s, on other seeds:

| | Seeds in which healthy desks lost messages |
|---|---|
| Old | 9 of 12 |
| With the changes on this page, and the paced requests that came with them | 7 of 12 |
| No growth while packets wait over 1 ms and loss is above the usual | 8 of 12 |
| A cut at every chance then, in a crowd | 7 of 10 |
| ... and less loss taken for usual while packets wait | 7 of 10 |

So catch-up's speed is not what holds that state, and none of the three ships. The feed takes 0.55 of the link, and repairs and catch-up about 0.2 each. The next thing to try is to pay such a crowd's small debts with parity.

Desks without multicast behind such a queue also overflow it for their neighbours. Having them yield to a wait of 1 ms changed nothing: the neighbours' median freeze was 762 ms against 832, in ten seeds.

## Bad cables

The scenes are simulated: 3,000 messages a second, and a cut of 7 s after which the desks' links go on losing. The policers are the guard, since there loss with no delay does mean a full link.
Old learnt a path's usual loss only while next to nothing was fetched, and after a cut that time never comes. It then settled where growth and cuts balanced, at about one feed.

| Median and worst time, and seeds that lost messages | Old | Ignore light loss | First 150 packets | ... if loss began at a low speed |
|---|---|---|---|---|
| 4 desks, 5% | 6.0, 6.4; 2 of 4 | 0.6, 1.0; 0 of 3 | 0.6, 0.8; 0 of 8 | 0.6, 0.8; 0 of 8 |
| 4 desks, 10% | 5.2, 6.6; 1 of 4 | 1.3, 1.8; 0 of 6 | 0.6, 1.3; 0 of 8 | 0.6, 1.3; 0 of 8 |
| After 90% loss, with a window of 3 s | 15 of 36 | 11 of 36 | 2 of 36 | 2 of 36, and 13 of 72 as first shipped |
| Two desks behind a tight policer | 5.9, 6.2; 0 of 12 | 6.1, 7.9; **2 of 8** | 6.0, 7.5; **1 of 6** | 6.0, 6.2; 0 of 12 |
| ... their neighbours' freeze, ms | 299, 435 | 464, **4,024** | 363, 799 | 326, 491 |

**Ignoring light loss** until it became heavy failed because a policer can hold a crowd at 13% loss, which is never heavy enough to end the trial.
**Measuring the first packets** failed at first because slow start had overshot the policer within them. So loss must begin below half a feed.

Allowing the measurement to exceed 9%, when it clearly does, took 4 desks at 20% from 3.5 s to 2.4, and 34 desks at 15% from 240,000 lost messages to 32,000 in three seeds. Keeping the gain took those to 1.0 s and 9,300.

**Still wrong.** A crowd at 15% loses messages, and so do about one in ten seeds after 90% loss. Eight desks behind a policer collapsed in 1 of 12 seeds, against none of 12. Old does so in 1 of 4 behind a tighter one.
In those, neighbours that are not fetching take the overflow for usual loss.

**Wrong guesses.** A wider margin on the measurement, and measuring again whenever loss is heavy, changed nothing.
