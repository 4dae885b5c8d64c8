# One pacer, and how a load starts

Everything here is simulated, in one draw. *Old* is f6e956b. Commit 6608ecb3 has the switches.

## The problem

Feeds that tick together, and the backlog of a stopped publisher, overflow shallow buffers. No desk can complain in time. The old design had a pacer, a throttle and a rule
for new loads, each steered by votes.

## What was chosen

One token bucket for each publisher. It fills at 1.5 times the mean rate, or faster if a burst would otherwise wait over 100 ms. The only feedback is the [price](two-prices.md):

- **Quick:** bursts may always have the publisher's share of 25 MB/s. Without that, a roomy network paid for a narrow one: the trial held ticks for 130 ms. After a stop the rate doubles every 0.2 s on its way there, so that a narrow link has time to say so.
- **Cheapest:** 1.4 times the mean, and a wait of up to 250 ms.

Repair does not draw on it. When it did, it starved after a step in load, or made every desk wait for the losses of a few. In the trial 2 and 3 times the mean lost messages, and 1.33 cleared a pause too slowly.

## The pacer alone, and the starts

Each cell is the longest freeze of a desk with no fault, in ms.

| | Old | No pacer | Quick, unpaced start | **Quick, paced start** | Cheapest for 400 ms |
|---|---|---|---|---|---|
| Switches | | `UNPACED=10000` | `SF=0 ROOMY=100` | | `START=1` |
| `chorus` | 228 | 211,814 lost | 377 | **144** | 140 |
| `ticks-and-outages` | 183 | 207 | 207 | **82** | 129 |
| `stopped-publishers` | 126 | 135 | 192 | **146** | 132 |
| `shallow-site` | 530 | 206 | 206 | **206** | 298 |
| `shared-blinks` | | 3 | 3 | **3** | 122 |
| `surge` | 419 | 287 | 425 | **459** | 420 |

The third column also lifts the limit of 25 MB/s for the whole run. A first tick cannot be told from a new load, so the chosen start reckons the mean as if 100 ms of silence had come first.
A cheapest start gains almost nothing over that, and delays every calm bus.

## Rises, fits and quiet starts

- **A load that has gone on evenly for 32 ms is believed at once.** A tenfold rise had kept messages 250 ms in the pacer while the mean followed. It must be 1.4 times the mean, or noise hurries backlogs into slow ports.
- **A stop does not slow a burst that it only interrupted.** That had been spread over the whole stop, however long.
- **Fits do not prolong the cheapest price,** at which they send less than is published. A publisher stayed 3 s behind for good. Ending that restraint after twice the stop, as the old design did, lost 8,592 messages behind a narrow link.
- **The backlog of a quiet start goes at 2.5 times the feed at most,** as in the old design. Forty publishers that doubled their rates together overran routers that were still building trees.

## What it costs

- At the cheapest price the backlog of a stop is cleared at 1.4 times the feed however much room there is. After a stop of 7 s, `narrow` 700016 takes 17 s on a link that is a third full. The old design took 8. [That has since changed](backlog-speed.md).

A quicker rise after a stop was tried. Doubling every 0.05 s has roomy desks current 0.26 s after a stop of 2 s, not 0.55, and takes the freeze in `stopped-publishers` from 81 to 115 ms.
It does nothing for `narrow` 810001 (7.5 s, and 1.6 with old). There the price latches within 0.4 s of the stop's end, and is prolonged until the backlog has gone, on a link that is 0.27 full.
