# One speed for each desk

Everything here is simulated, in one draw. *Old* is f6e956b. Commit 6608ecb3 has the switches.

## The problem

[The last recovery](one-recovery.md) gave each feed a lease, with credits, allowances, floors, hold shares and a choice of whether to leave the lanes. Each patched another, and healthy desks still lost messages.

## What was chosen

A desk never leaves its lanes, and its hold can take a window, so its debt only shrinks. It has one speed, a multiple of each feed. That is cut to 0.8 on a standing queue or unusual loss, and otherwise grows.
The publisher divides unicast among those who ask, so a link's load does not grow with the desks behind it. A small hold is what pays for this: it drops the newest, and fetches them again.

**Slow start** multiplies the speed while packets hardly wait, and fades as their mean wait nears 400 µs. TCP's way, which goes on until a queue stands, froze bystanders in 21 of 60 `harsh` worlds against 14:
a crowd overshoots for several steps. Taken alone (`SS=0`), slow start shortens catching up from 2.16 s to 0.78 in `longer-route`, and from 0.69 to 0.25 in `shared-blinks`. It lengthens one freeze in eight workloads by over a tenth, from 118 ms to 146.

## Telling a full path from an odd one

Nearly every failure of the trial was a wrong answer to that question.

| Sign | Taken for | Found in |
|---|---|---|
| Over 12% loss, with no delay | A policer. It is the path's nature only if it lasts when all that is elastic has stopped and packets are as quick as ever. With delay as well, no speed grows | `policed-site`, `tight-policer` |
| Delay that came in one jump, and is level | A longer route. Level alone is not enough: so is a deep queue once it is full, and a jammed rack then lost 9,349 messages, not 339 | `longer-route` |
| Delay that comes and goes while nothing is fetched | Other people's traffic, to which it is useless to yield | `other-traffic` |
| Delay of fetched packets alone | A queue in a lower class. Live packets had hidden it, and ports were offered 3.6 times their rate | the test `a_crowd_in_the_lower_class_…` |
| Hellos that queue, or are lost | [A full way back](way-back.md) | `thin-way-back` |
| Heavy loss in a crowd | [The publishers' policer](policed-publishers.md) | `policed-publishers` |

## What we got wrong

- Letting only large debts raise the speed stalled small ones, and `parting` froze for 1,088 ms. The test is now whether a hole has waited.
- The queue that may stand on a slow link was first reckoned from a wait that included the socket's. 26 `harsh` worlds then lost 336,000 messages, not 195,000.
- Taking a swing of only 12 ms for other people's traffic hid a short full queue. Its loss then passed for the path's nature, and speeds rose to 4 through 80% loss. The least swing is 32 ms.
- Holding a backlog's speed while live losses were mended changed nothing (195,991 lost against 196,719), and was removed.

## The second round

Draws that fail, on seeds used in development. Several rows landed together, as shown.

| Change | Gain |
|---|---|
| Delay that overtaking explains is no queue, and a gap that fills itself is no loss. A delay that jumps and is level for 8 ms is a new route at once. The proof of loss grows with its variance | Cured `a_path_that_reorders_is_no_jam`, both tests of a changing delay, and `tunnel_after_congestion` |
| A long queue that goes faster than any could drain shows a wider link, and slow start resumes | `uplink_wide_again` 40 of 40 to 28; `uplinks_wide_again_after_a_long_queue` 11 of 20 to 4 |
| That also ends the ration; newcomers are counted by address, and not by hello | `uplink_wide_again` 15 of 20 to 1 of 30 |
| The onset of reordering undoes what it was taken for; a wide gap is then no outage; fetches do not wait for lanes | `reordered_answers_do_not_slow_a_fetch` 10 of 10 to 10, 7 and 3 (old: 4 of 20) |
| A short queue with no loss cuts to 0.9 | `harsh` 700007 lost 896, not 18,944 |
| A queue is draining only if it falls by 0.8 ms | A full one had looked so at every other step. With the gentler cut, bystanders in `narrow::` froze for 524 ms |
| An empty replay shows a lost tail, so live packets need not vouch for replays | 144 duplicates to none where replays are 100 ms slower |
| A young burst is fetched as fast as it came | A message of 1 MB took 280 ms, and now under 150 |
| A process in fits asks for what its socket holds | It drew 1.35 times the feed, and now under 0.4 |
| The margin for chance reaches to heavy loss | Loss of 13 to 15% had been neither, and held the speed down for good |

Wrong guesses: counting a full socket's replays as loss, which starved a desk that polls five times a second (17,135 messages behind); and learning loss from any two cuts in a row, which overran a policer by a fifth.
