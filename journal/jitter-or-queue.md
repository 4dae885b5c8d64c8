# Telling jitter from a queue

**The problem.** Any delay of 4 ms over the least ever seen passed for a queue of the bus's making. On an idle line with 40 ms of jitter that keeps order, real desks fetched at 0.02 of the feed.
A cut of 2 s lost half of what it missed, and desks with `peers` lost 72 to 88% with no fault. The same delay rationed NAKs, and voted for the cheapest price.

## What was chosen

Two measurements, and no new control loop.

1. **How late packets are anyway** (`catch_up/jitter.rs`): the slowest packet of each quarter second, if that recurs. It rises only while next to nothing is fetched, or by a jump between two packets.
2. **Whether late packets have waited for a link** (`path/bottleneck.rs`). A queue lets packets go at its link's speed, even in a token bucket, whose tokens are then spent. Jitter lets them go in clumps.

If late packets come in clumps, the first figure is no queue: for the speed, the vote, the fast path of repair and the ration.
If they come evenly, at under four times the bus, nothing is excused, with one exception. On a link with 1.8 times the bus or more, a desk that is too slow to pay its debt in half a window
lets the lanes' own bursts stand, up to the room that it has measured. That saves a half-full link under feeds that tick.

## Results

Simulated, with `compare-draws`: 8 draws before, and 6 to 10 of a near-final form after. The worlds are in `workloads/savable`.

| World | Lost before | Lost after | Current after |
|---|---|---|---|
| `jittery-cut` | 90,101 | 0 | 1.5 s |
| `jittery-lossy-cut` | 269,570 | 0 | 2.0 s |
| `jittery-peers` | 1,863,138 | 0 | |
| `stalling-cut` | 199,874 | 0 | 0.5 s |
| `half-full-ticks` | 538,272 | 0 | 8.1 s |
| `jittery-outages`: the longest freeze | 7.9 s | 0.7 s | |

## What was tried

Two tests of tight links caught every bad trial: `desks_that_could_never_catch_up_…` and `several_desks_that_lose_multicast_cost_a_rack_with_little_room_nothing`. Each cell is the draws in which desks with no fault lost messages.

| Trial | First | Second |
|---|---|---|
| Unchanged | 0 of 10 | 5 of 24 |
| Excuse the idle delay, for the speed alone | 2 of 10 | 10 of 10 |
| For the vote, repair and ration too | 7 of 10 | 10 of 10 |
| A desk with a backlog may learn only the delay that every step has | 0 of 8 | 8 of 8 |
| That, and under 8 ms is no jitter | 0 of 8 | 8 of 8 |
| Excuse nothing where late packets come evenly at under twice the bus | 0 of 6 | 1 of 6 |
| Under four times, but a hurried desk may press up to the room on any link | 0 of 6 | 6 of 6 |
| **As chosen** | | 1 of 14 |

- On a tight link the idle delay is real, and is most of a short queue. With a deep queue each desk learns the queue that the others let stand, and so it grows. No rule on delay alone told those from jitter.
- With the limit at twice the bus, bystanders in four `harsh` worlds of twenty froze two to three times as long.
- To forget the figure at heavy loss, and not only to set it aside, left one desk starved by neighbours that still had it.
- To press only up to the speed that the deadline itself needs lost 500 messages a draw, since the last of them were sent as they expired.
- Desks whose debts could never be paid pressed too, and a shorter backlog beside them then expired in 4 draws of 24, against none. Only a debt that fits the room may press.
- A desk that is cut off knows of no bus, so every packet seemed to come in a clump. It goes by the last rate that it knew.

## Limits

Jitter on the publisher's side of a narrow link is spaced out by that link, and still passes for a queue. Above 10 MB/s gaps are too short to measure, so recurring delay there is always excused.
Behind 100 Mbit/s, `when_fetching_gains_no_ground_…` froze bystanders for 122 ms in its own draw and 390 ms in one of 24 others, where none had frozen before. Doubling that limit changed neither, so the cause is not known. The test is expected to fail.

## Tests that these changes turned

Each is unchanged, and expected to fail. The figures are the draws in which it held, of 24 others.

| Test | Before | After | |
|---|---|---|---|
| `a_site_behind_a_short_queue_gets_over_a_cut_of_two_thirds_…` | 24 | 3 | **A regression.** Desks with no fault lose in 21 worlds of 96, and did in none of 192 |
| `when_fetching_gains_no_ground_…` | 24 | 23 | Perhaps one |
| `two_hundred_desks_whose_thin_streams_…` | 22 | 19 | An old bug. Measured just before the last changes |
| `streams_that_change_lanes_draw_no_rush_of_naks` | 10 | 10 | An old bug |

**The first was then mended, and passes.** A desk that was short of time let the lanes' bursts stand even where they waited for only 3 ms, because the queue held three packets. Delay then gave no warning, and catch-up overflowed the link.
It now presses on only where those bursts wait for over twice `STANDING_QUEUE`. The test holds in 23 of 24 other draws: one world of 185 loses, where none of 192 did before all this. `savable/half-full-ticks` still loses nothing in 24.
