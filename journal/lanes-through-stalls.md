# Lanes that mend through stalls

**The problem.** A crowd behind a relay that keeps stalling fell a whole window behind, though the relay could carry twice the feeds. [The last attempt](recovery-under-overload.md) only eased that.
**Now its lanes mend everything, and next to nothing is fetched.** [The protocol](../docs/protocol/lanes.md#a-crowd-whose-path-stalls) has the rules.

Figures are simulated unless they say otherwise. The *small scene* is `workloads/hard/starved-relay.toml` with one feed and a quarter of the link. The trials are the three commits before "Take the trials of lanes that mend through stalls out again".

## The limit

Amounts are multiples of the bare feed.

| | |
|---|---|
| The link, over time: 4 × 0.8 × 0.65 | 2.08 |
| Live data in congestion mode | 1.04 |
| Runs, resent once. A stall outlasts the queue about one time in nine | 0.05 to 0.10 |
| Chance losses, coded: the worst of 200 listeners loses two of a block of 16 | 0.13 |
| Chance losses, uncoded: 1 − 0.99^200 of the packets, and then their own losses | 0.87 or more |

So coded repair needs about 1.25, and uncoded repair about 2.0, which leaves nothing to pay a backlog with. That is why the outcome had two modes. With no loss and an endless queue, the same stalls give a p99 of 0.23 to 0.40 s (six seeds), which is the limit.

## The cause

Every timer of a lane assumed an answer within about 100 ms, and a stall is longer. A hole was fetched after 150 ms, a run was given up after 300 ms, and to give up made every other hole overdue.
A fetch names messages, so it cannot be answered by parity. And the lane's share, 0.12 in congestion mode, could not pay for runs anyway.

To code the catch-up groups would need each desk to keep the messages around its holes after it has delivered them. The lane's copies are just that already. So we did not build a second code, and kept the holes on the lanes.

## Results

| p99 in seconds, and messages lost | Before | After |
|---|---|---|
| Small scene, six seeds (not all the same ones) | 2.6, 6.5, 9.4, 9.2, 8.4, 8.5; up to 2,169 | 0.9, 1.0, 0.8, 2.2, 1.5, 1.8; none |
| 400 desks and four feeds | 3.5, 8.0, 9.7; up to 9,548 | 1.0, 0.4, 1.6; none |
| 1,000 desks and four feeds | Not run | 1.6; none. The last trial had 1.2 and 0.7 |
| Real: 64 desks, the longest freeze | About 10 s; up to 330 | 1.7, 1.4, 1.4 s; none |

In the small scene, catch-up fell from 0.3 to 1.2 of the data's bytes to 0.04, NAKs from 90,000 to 22,000, and fetches from 28,000 to 4,000.

### What each part gains

Each row leaves one part out of the last trial. There were six seeds of the small scene, and figures are means, geometric for times.

| | p99, s | NAKs | Fetches | Kept |
|---|---|---|---|---|
| All parts | 1.20 | 14,600 | 3,300 | |
| A share of 0.12, in place of 0.5 | **7.8,** and 15,091 lost in all | 89,200 | 21,300 | Yes |
| Backoffs go by the desk's own clock | 1.19 | **23,000** | 3,300 | Yes |
| Holes become overdue while the publisher is unheard | 1.18 | 15,800 | **19,700** | Yes |
| NAKs for a run are not spread over half a stall | 1.19 | **18,600** | 3,300 | Yes |
| Congestion mode is not held for the crowd | 1.17 | 14,800 | 3,300 | No |
| Symbols are not paced apart from resends | 1.18 | 13,700 | 3,300 | No |
| Repeats do not wait for a part of the stall | 1.19 | 15,200 | 3,300 | No |
| Savings of one second, in place of two | 1.20 | 14,600 | 3,300 | No |

The other parts were each added when a trace showed the need, so their figures are of different builds:

- **No unicast repair for the crowd.** Desks that took their path for clear drew up to eight times the feed in copies, and one seed in five collapsed.
- **Runs are always multicast.** The first scout's NAK drew a private copy of the whole run, which was a third of all resends.
- **Narrow gaps within a run are coded.** Each desk loses 1% of a resent run, and asked for that plain.
- **A failure to decode counts only for its own packets.** It used to count until the lane had no gap left, so one run that was given up turned all later losses to plain resends.
  With the change to multicast and a fixed 2 s, that took the p99 from 1.9 to 1.2 s, and ended the last collapses.
- **Some repeats pass the request limit.** Hellos that a stall delays or drops bring a limit of one request in 2 s, which is meant to be made up for by parity that goes unasked. The worst desk of one seed went from 4.3 to 2.0 s.
- **Symbols keep within fixed blocks.** An old loss was mixed with later runs, and could not be solved before them. The worst desks of two seeds went from 4.0 and 5.8 s to 3.3 and 3.8, and that of a third from 4.6 to 5.4. So this is the least sure of the parts.
- **An idle lane repairs outside its share.** A feed that stopped earned nothing more, and desks waited 2 to 4 s before they fetched. An existing test showed it: its p99.9 went from 2.2 to 1.1 s with this.

## Rivals

| Design | Result |
|---|---|
| Every desk whose path stalls leaves its gaps to the lanes, with no word from the publisher | The same p99 in the small scene, and 1.5 s or less in six seeds of seven, since it begins sooner. But two starved racks of 12 among 120 desks had 0.6, 3.2 and 1.0 s, where fetches give 0.8, 1.4 and 0.8. And every other listener pays for their runs |
| The same, but only once a stall has overflowed a queue | 1.8 to 2.3 s, with collapses. The stalls alone send chance losses to fetches, which fill the way back before the first overflow |
| Parity unasked, for each 200 ms | No better than parity on request |
| Symbols that mix a run only with its own packets | No gain |

## Costs

- While it lasts, and for up to 10 s after the last stall, a chance loss waits for a backoff of up to 50 ms. Repairs are multicast, so listeners whose paths are clear get up to half as much again as the data.
- **Where links have room and lanes are thin, fetches were quicker.** In that test, 400 desks lose 2%, and their racks' paths keep gaining 120 ms of delay, with no overflow. The median went from 40 to 75 ms, and the p99.9 from 0.6 to 1.1 s (one seed).
  The lanes' share is probably what limits it. A larger one was not tried.
- Such a desk keeps 2 s of all the packets that it receives, up to the same 64 MiB. Every publisher keeps its packets' places for 3 s, in place of 2.
- A gap that the lane cannot mend is fetched after 2 to 4 s, in place of 0.15.
- It adds two small mechanisms and deletes none.

## What stands in the way

- **The first second.** The publisher learns of the crowd from NAKs that must cross the same relay. In seed 7 of the small scene that took 1.1 s, and the first overflow came sooner, so it was fetched as before, at 0.04 to 0.5 of the feed.
  All the p99s of over 1.5 s have such a start. Desks could assume a crowd until they hear otherwise, but then each lone desk would wait longer after its first stall.
- **The worst desk** froze for 1.6 to 7.0 s in the small scene, and for 2.0, 1.6 and 8.0 s in the large, against stalls of about 0.6 s at most. The longest each followed such a start.
  We did not trace them. In the last, about 60 desks stayed on the catch-up groups for seconds, which would fit desks whose fetches are limited to one in 2 s.
- **Fewer than an eighth of the desks,** such as those of one starved machine, are served by fetches as before.

## Wrong guesses

- That congestion mode had to be held. Leaving it doubles the load, but a failed try holds it for a minute anyway.
- That the NAKs' overflow of the way back was a main cause. Cutting them by a third did nothing for the p99.
- That the trigger should be an overflow, so that paths which only stall would be left alone.
