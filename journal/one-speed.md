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
| Fetches that arrive late, or NAKs with no answer | A full way back. Heartbeats give the lag, and fetches are spaced by twice that | `thin-lines` |

## What we got wrong

- Letting only large debts raise the speed stalled small ones, and `parting` froze for 1,088 ms. The test is now whether a hole has waited.
- The queue that may stand on a slow link was first reckoned from a wait that included the socket's. 26 `harsh` worlds then lost 336,000 messages, not 195,000.
- Taking a swing of only 12 ms for other people's traffic hid a short full queue. Its loss then passed for the path's nature, and speeds rose to 4 through 80% loss. The least swing is 32 ms.
- Holding a backlog's speed while live losses were mended changed nothing (195,991 lost against 196,719), and was removed.

## Not solved

The way back. Reports and hellos are outside the speed, and on a thin or bloated line they fill it alone. `thin-lines` loses 11,000 where the old design lost 207,000, but `thin-way-back` and `bloated-way-back` lose about as much in both.
