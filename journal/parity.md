> Superseded by [quick lanes](quick-lanes.md): parity is now sent on request, and ahead only when NAKs are too many or too slow.

# Parity by deadline

**The problem.** With 1,000 desks each losing its own 1%, somebody misses nearly every packet. Backoff has nothing to
suppress, a publisher hears 40,000 NAKs a second, and it resends almost everything. A quiet lane is worse, because
nothing follows a lost packet to expose it.

Unless marked, figures are simulated on `workloads/peak-slice.toml` (seed 11, 4 s) at 2aa5ae7, one run each. That file is
a fifth of the peak with every lane's real rate and audience, so a desk's CPU is a fifth too. Its wire ratio runs about
0.05 above the full peak's. The rivals were switched with `LINESIDE_TRIAL`, which 0ab2ac5 removed along with them.

## Options

| Repair | `LINESIDE_TRIAL` | Worst p99.9 | Wire, desks | Wire, publishers | Most NAKs a second | Desk's cores |
|---|---|---|---|---|---|---|
| Plain resends | `losers=9999` | 3.02 ms | 2.53 | 3.16 | 41,230 | 0.101 |
| **Parity ahead, plain resends for the rest** | | 1.37 | 2.03 | 2.75 | 1,304 | 0.089 |
| Parity ahead, sliding-window symbols for the rest | `coded=12` | 1.34 | 2.02 | 2.75 | 1,121 | 0.089 |
| The same, with longer blocks and more on demand | `coded=12,block_loss=0.3,wait=0` | 1.34 | 2.01 | 2.73 | 1,615 | 0.088 |
| Parity ahead, never waiting for a second parity | `wait=0` | 1.34 | 2.04 | 2.76 | 1,375 | 0.089 |
| Parity ahead, without the cap on packet size | `packet_price=99999` | 1.35 | 2.09 | 2.86 | 1,197 | 0.082 |

Differences of 0.03 ms in the worst of 1,000 desks over two timed seconds are noise.

**Coded answers to NAKs lost.** We expected one symbol to serve several desks. But after parity, so few NAKs are left that
two rarely come within one round trip, and a desk that holds an equation needs only one of its two packets resent anyway.
Under 1% of the bytes did not pay for a second kind of suppression.

**Repair only on demand lost too,** in every form. These rows are from 006e45b (3 s, the same seed), and 0db8afb removed them.

| Repair, all multicast | `LINESIDE_TRIAL` | Worst p99.9 | Wire, desks | Wire, publishers | Most NAKs a second | Desk's cores |
|---|---|---|---|---|---|---|
| Plain resends | `plain` | 2.96 ms | 2.54 | 3.19 | 41,600 | 0.101 |
| A symbol of the packet's block of 8 | `block=8` | 2.44 | 2.09 | 2.75 | 30,800 | 0.083 |
| ... of 16 | `block=16` | 2.48 | 2.08 | 2.75 | 30,100 | 0.083 |
| A symbol of the latest 4 packets | `sliding=4` | 2.42 | 2.16 | 2.82 | 31,600 | 0.086 |
| ... 8 | `sliding=8` | 2.33 | 2.07 | 2.74 | 29,200 | 0.082 |
| ... 16 | `sliding=16` | 2.42 | 2.09 | 2.78 | 30,200 | 0.082 |
| **Parity ahead** (0db8afb) | | 1.18 | 2.03 | 2.75 | 1,480 | 0.098 |

Coding saves nearly all the bytes that plain resends waste, and is a sixth lighter on a desk's core than parity ahead. But it keeps the
NAK, the round trip and the blindness to a lost last packet, which are what set the tail.

## The frontier

One number, the time from a block's first message to its parity, sets the p99.9: it is that time plus the network's 0.14 ms.

| Block time | Worst p99.9 | Wire, desks | Wire, publishers | Desk's cores, times five |
|---|---|---|---|---|
| 0.6 ms | 0.74 ms | 2.20 | 2.98 | 0.56 |
| 0.9 ms | 1.05 | 2.09 | 2.84 | 0.49 |
| 1.2 ms | 1.37 | 2.03 | 2.75 | 0.44 |
| 1.6 ms | 1.85 | 1.97 | 2.67 | 0.41 |
| 2.4 ms | 2.59 | 1.91 | 2.57 | 0.37 |

Latency outranks bytes, so we took the shortest time that kept the full peak under 2.0, which was 1.2 ms.

### Cutting a block evenly

Three quarters of a desk's lanes have blocks of one to five messages. They were cut as they came, at a size fixed by the lane's average, and
the parity was as long as the longest piece. Nothing is gained by sending a block's first packet early but a better median, which ranks last.
So a short block now waits whole for its deadline, and is cut where packets and parity together cost least (`publisher/draft.rs`).

A model with the real run's lanes said that at equal packets this saves 0.02 of the wire ratio. It gave 0.01 more for reordering messages to
balance the packets, and 0.01 more again for splitting them, so neither was built. The slice (seed 11, 2.6 or 3 s) agreed:

| Cutting | Block time | A packet's price, bytes | Worst p99.9 | Wire, desks | Desk's cores, times five |
|---|---|---|---|---|---|
| As they come | 1.2 ms | 600 | 1.38 ms | 2.03 | 0.45 |
| Evenly | 1.2 | 400 | 1.48 | 2.03 | 0.43 |
| Evenly | **1.0** | **280** | 1.18 | 2.03 | 0.49 |
| Evenly | 0.95 | 200 | 1.11 | 2.02 | 0.53 |
| Evenly | 0.95 | 300 | 1.15 | 2.05 | 0.49 |
| Evenly | 0.9 | 400 | 1.05 | 2.09 | 0.47 |

The worst desk of so short a run is noisy by 0.1 ms or more. At full size the p99.9 went from 1.34 to 1.17 ms, the wire ratio stayed at 1.97 to 1.98,
and a desk went from 0.43 of a core to 0.47 (4da98f8, seeds 202 to 204, 7 s). So part of the gain is the cut, and part is the spare core spent.
Both limits now bind: twice the payload, and half a core. Other thresholds for trunks and for the length of a block moved neither.
A site with bandwidth and cores to spare could nearly halve its tail by changing `BLOCK_TIME`.

## What we got wrong

**Longer blocks would be much cheaper.** The first version gave 1.15 ms at a wire ratio of 2.19 (full peak, 3 s). Going from
1.0 to 1.4 ms saved only 0.07. On a quiet lane a block is one packet and its parity is a copy, so a longer block just makes
both bigger. Parity is as long as the longest packet, and capping packets at the square root of the block's size times a
packet's price is what shortens it.

**Waiting for the next parity is always cheaper than a NAK.** Blocks overlap, so a second loss is mended one block later. But
everything behind a gap waits with it. With all overlapping lanes waiting the worst desk was past 2.3 ms, though a fault in
the [backoff](backoff.md) was mended at the same time and may share the blame. Only lanes
whose next parity comes within the deadline wait now, and the table shows that even this gains little.

**A desk must know exactly which block is open.** The first header named it, and the desk tracked which loss each parity
would mend. One number, how long to wait, replaced all that with no loss in the figures.

**One block time suits every audience.** With `uniform-interest.toml` a desk is in 280 groups instead of 80, at two packets
a block each. In a run with a tenth of the desks they ran out of core, fell behind together
and never recovered (p99.9 1.6 s). Desks now report how many groups they are in, and blocks stretch in proportion: 2.8 ms
at 0.54 of a core, at full size.

## Quiet lanes and idle ones

A lane with messages over 3 ms apart does not wait for company, and sends its parity 0.2 ms later. Probes follow at 4, 12
and 28 ms, so that a last packet is missed only if five in a row are lost. Then the lane is silent. A path counts as
losing 1% until it has been measured, because a topic that speaks once a minute would never prove otherwise.
An idle bus of 40 publishers sends a desk 880 packets a second, all heartbeats and answers to its reports.

## Left

- Parity is sent whether desks lose the same packets or different ones. For shared loss, NAKs alone would use a quarter
  fewer bytes and take 2.5 ms instead of 1.4.
- Parity does nothing for outages that last milliseconds. Those take a probe and a NAK.
- With under four listeners a lane has no parity, and its p99.9 is about 2 ms. That limit was 25, where parity begins to cost less than
  resends. But latency outranks bytes: with a tenth of the peak's desks, lowering it took the p99.9 from 2.10 to 1.17 ms, the wire ratio
  from 1.66 to 1.97 and a desk from 0.37 of a core to 0.48. It applies only if the *median* desk is lossy, so a few cannot tax the rest.
  Nor does it apply to very busy lanes, where a NAK is quicker: on real sockets, four desks at 100,000 msg/s went from 1.06 to 1.57 ms with it.
