# Who gets the shadows, and in what order

Everything here is simulated, in one draw unless a count is given. *Old* is f6e956b. The desk's controller and the lanes changed meanwhile, so compare figures only within a row.

## The problem

The first [shadows](shadows-or-lanes.md) had one rule for their speed and one for turns. Tests of snapshots, of busy publishers and of desks without multicast failed, and a site lost messages while its shadows ran well ahead of
the window's edge. Each cause was found by printing every fetch at the publisher.

## Kept

| Cause | Change | Gain |
|---|---|---|
| A speed of 1 stood for all the snapshots kept, over the time since the window was empty: 25 ms for a quiet topic | It stands for one snapshot over a window | 20 desks are sent under 5 copies, not 12.5. A first crowd waits 2.6 s, not 4.4 |
| Desks joined a shadow that had another's snapshot, which filled their ports. Latecomers took turns with those ahead. Shadows began again at 0.1 | `is_apart`; latecomers take the end first; shadows begin at what each member was sent alone. Not measured apart | The last of eight crowds waits under 5 s, not 7.3 |
| A busy publisher gave backlogs all the turns that its lanes yielded | The old design's two queues, and one turn in sixteen | Both `right_of_way` tests pass |
| Small debts were merged, so members that could receive nothing held a shadow at their first hole, and their repairs took all its speed | Nothing is sent again while an older small debt waits. Repairs are charged up to half | Found on real sockets, where a third member never got its last two messages |
| Replays in place of copies were divided like a backlog, and their headers were not counted | They get their feed, within the budget, and up to the present | The budget was exceeded by 4%. Lag is under 100 ms, not 105 |
| 26 desks on a wide path took the shadows to 32 while 17 behind a narrow link were on them. That link was offered seven times its rate | Desks with room have no vote if 100 MB would pay them all | The site is current after 2.8 s, not 3.15 (8 draws). It lost no less |
| Behind the publishers' own policer, replays took half the room and served a fifteenth as many | Congested desks divide by all congested askers | `policed-publishers` lost 13,330, not 23,609 |
| There, desks came to speeds five times apart, and the slow ones stayed off for seconds | A desk joins at up to four times its speed, if that is under 1 | With other changes to repair in both: 416, not 3,854 |
| As a quiet feed's window drained, a speed stood for ever fewer bytes | An old debt keeps its unit | Together with the division, 12 of 31 marginal worlds pass, not 8 |
| A member mended what it had missed only in its own turns, one in 17 | In the window's last tenth, that goes with the small debts | A site cut off for 6.6 s of a 10 s window lost 139 in one draw of six, and now nothing in 16 |

## Not kept

- **Shadows rise no faster than their slowest member.** The site lost 106,000 in eight draws, not 40,000. Members follow the announced speed, and parted from the real one.
- **Every desk that is not congested loses its vote.** Two congested desks then slowed 43 others: `harsh` 700005 took 5.9 s, not 4.4.
- **Desks in slow start lose theirs to those that rise gently.** It gained little, and four desks were then sent 1.13 copies.
- **Members always add unicast, or small debts always keep it.** Nothing was quicker in 25 narrow worlds, and one bystander froze for 146 ms, not 3.
- **The slowest tenth set the speed, or only large debts vote.** Neither gained steadily. The second would let two narrow desks hold up a thousand that lack little.
- **What a member has missed goes first at once.** It forestalls coded repair, and catching up took 15% longer.
- **Desks that fill their ports stay off the shadows.** `few-shadows` lost under 1,000, not 110,000, but `full-ports` 36,000 to 45,000, not 5,600.

## Not the publisher's

- `two-crowds` loses only at its hopeless port, which can carry half of what it wants. Neither crowd loses anything. That desk stays on its lanes, which fill its port; the old design had it leave them.
- The lab calls a desk current only when nothing takes over 50 ms, and cheapest lanes had a turn every 64. Time spent at that price counted as catching up.

## The bad days, scaled down

`workloads/scaled` has a twentieth of the peak's load and links, all 40 publishers, and 52 desks. A simulated second takes about 20 s of a core. Packets are smaller than at full size, so quick lanes are dearer,
and 52 desks say nothing of a thousand's requests.

At a8c795f9, and `shared-outages` at 3aa5074e. No desk without a fault lost anything, nothing savable was lost, and every backlog was paid. Large worlds and `five-percent` were not run.

| | Current after, s (par) | Isolation | Longest freeze with no fault, ms |
|---|---|---|---|
| `bad-day` | 0.79 (0.93), 1.03 (1.89), 0.10 (0.30), 1.16 (1.05) | Kept | 49 |
| `core-outage` | 2.19 (1.15) | Kept | 20 |
| `half-away` | 1.35 (0.75) | Kept | 97 |
| `congested-port` | 1.79 (1.85), 3.27 (0.30), 2.97 (0.47) | **Broken** at 47 desks: the sick ports and uplink latch the cheapest price | 209 |
| `cheap-network` | | | 159, at the cheapest price |
| `shared-outages` | | | 62 |

## What was traded

A desk that never leaves its lanes has less of a tight link for its debt than one that did.

| | Old | New |
|---|---|---|
| A site behind a queue of three packets, cut off for two thirds of a 3 s window | Loses nothing in at least 11 draws of 16 | In about 3. With the default window, in all 16 |
| `few-shadows`: a hold of 5 MB and a window of 3 s | Loses nothing | Its fullest desks stay at the window's edge. With the default hold and window they lose nothing |
| `full-ports` with the default hold and window, and a cut of 5 s | Loses nothing, with 0.45 s to spare | **The desks that were cut off lose 36,500.** A desk-wide vote for the cheapest price did not cure the short version |
