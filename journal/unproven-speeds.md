# Speeds that were never tried, and queues that were excused

Everything here is simulated, on seeds used in development, in one draw unless a count is given. *Before* is c5cf5767, and *old* is f6e956b.

## The problem

[The held-out workloads](judging-the-new-recovery.md#held-out-workloads) had three kinds of world in which the new recovery was worse than the old: publishers behind a policer with other troubles, hopeless ports, and a route that flaps.
We wrote worlds of each kind, and printed one desk's controller at every step. The same few faults explained those, and two failing tests.

## A speed that no link had carried

The publisher divides replays among those who ask. Askers whose debts were already paid counted too, so each share was tiny, and desks raised their speeds to make up for it.
In `policed-both-ways` the mean speed was 7 while all replays together were half a feed. At the first loss that all shared, the policer was offered what those speeds had asked for.

Messages lost at desks with no fault, in a smaller copy of that world (100 desks, 4,500 messages a second, a way back of 1.4 Mbit/s). Each row adds to the one above.

| | Draws |
|---|---|
| Before | 13,961 |
| Only desks that are using their shares count, and a crowd's small debts raise no speed above 0.5 | 2,040, 1,477, 2,559 |
| In a congested crowd no speed counts for more than the median, and a policer's cut is to a half | about 400, 85, 638 |
| The same, but idle askers count again (not kept) | 782, 1,078, 726 |
| Cheapest parity spans 100 ms, not two intervals | 302, 0, 196 |
| With the other changes below, and one new seed | 569 in that seed |
| At the cheapest price, a packet that may be on its way is not multiplied by the sharers | 3, 36, 111 |
| Slow start goes by the time between rationed fetches (since kept for the cheapest price alone: it slowed a crowd on an empty network, whose ration a cut had left) | 0, 0, 0; as kept, 8 and 5 |
| Rationed desks' small debts may use the shadows, which deletes a rule | 5 and 0, with a tenth of the notices. `thin-lines` loses 932, not 8,175 |

Healthy desks there still freeze for 4 to 5 s of a window of 5, so the margin is small.

A desk that said it was congested was also divided by all congested askers, of which it knew nothing. It then took its speed for unused, and stayed under 1.1 on an empty path.
That was `slow_ports_do_not_hold_back_a_desk_that_was_paused`: without the rule it is current after 0.3 s, not 2.6.

## Signs that were misread

| Cause | Change | Gain |
|---|---|---|
| A desk without multicast saw waits of 3 to 5 ms, and fetched at 0.2 to 0.5 while its neighbours were at 0.02 | While its packets wait and lanes are cheapest, it goes no faster than the shadows | With 1.3 times the room, healthy desks lose in 0 draws of 12, not 4 |
| A try of quick lanes filled a queue, which then drained. That passed for other people's traffic, and 45 ms of queue were excused for seconds | A change of price forgets such swings | The 2 draws of 100 that lost behind lossy neighbours no longer do |
| Slow start saw only live packets' waits, and disorder on the shadows hid those of a lower class. Speeds reached 10 on a port with room for 0.5 | Fetched packets' waits count, the shadows' disorder does not, and a speed that brings nothing falls to 0.5 | Current after 7.9 to 8.5 s in three draws, not 10.1 with a loss. The first change alone gave 10.1 and 8.4 |
| A desk's own pause counted as the depth of its path's queue, so 16 ms of any queue might stand | It forgets that depth | A neighbour on its port freezes for 101 ms, not 302. In `held` 810205, 136 and not 361 |
| A reading caught a queue half gone, so a port that was wide again kept its old loss for over a second | A long queue that has gone while its loss is still remembered shows a wider link | `a_recovered_port_is_not_judged_by_its_old_queue` loses in 0 draws of 201, not 18 |
| Shadows that began again rose gently, since their members' speeds had no more to gain | They start quickly for members with room and twice their speed | The one draw of 1,800 of a forgotten rack that lost is current 0.4 s sooner |
| A backlog began with a round trip of 538 ms, measured in a queue that had gone | A backlog with a round trip over 100 ms begins with a hello | The one draw of 400 of `uplink_wide_again` that lost no longer does |
| At 8% loss, only chance let a desk learn that a swinging queue was other people's | A desk that is not fetching learns it at any loss that is not heavy | Current 0.4 s after the feed stops, not over 1 s. 48 draws of tight links still lose nothing at healthy desks |
| A longer route passed for a queue on the way back, so NAKs stayed rationed | A longer route ends the ration | A route that flaps freezes desks for 251 ms, not 611 (old: 344) |
| The round trip was the least of three hellos, so after a longer route every NAK passed for unanswered | It grows with the route at once | Small seed 8800012665, whose publishers crash 0.85 s after such a change, loses in 0 draws of 40, not 15. [The lanes](quick-lanes.md) changed in the same step |

## Late notices at hopeless ports

Lanes gave way to heartbeats only for a feed that was wholly silent behind a queue. But a policer has no queue, a short last page ends a silence, and other feeds' lanes keep the port full.
Now a feed's lanes give way when any page has been missing for 400 ms, and after half a window of fetching so do the others'. Of 40 random ports that carry 5 to 70% of their feeds, 8 had late notices before, and none has now.

Those ports can all carry the heartbeats one and a half times. In a first set with no such floor, 17 of 40 still break the promise, and 20 did before. Old broke it in 11 of the 12 of those that it can run.

## What we got wrong

- **That a shadow's probes pass its data in a lower class.** They go with it. Treating them as live packets cost 252,211 messages.
- **That a page is missing if it is 400 ms behind the newest packet.** A publisher with a backlog lists only what it has sent, so desks left their lanes and lost 7,000 messages. Pages are compared with each other.
- **A smaller gain for policed crowds** changed nothing.
- **That the six older rules for policed crowds were now needless.** Without them, healthy desks lost 1,579 and not 569 in one world, and 277 and not 0 in another.
