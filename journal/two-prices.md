> Superseded by [linger steps](linger-steps.md), except for what it says of full links.

# Two prices and one latch

Everything here is simulated, in one draw. *Old* is f6e956b.

## The problem

[Quick lanes](quick-lanes.md) send small packets, and do not fit every link that full ones would. A trial at one fixed price lost messages behind narrow links that the old
design had saved. But the old dial, with its votes, surges and distress, let two sick desks put everybody at 70 ms.

## What was chosen

Lanes are quick or cheapest, and feedback can do nothing else to them. Two hosts that report lasting congestion latch the cheapest price. So does a publisher's only host.

| With the latch, and without | Lost | Longest freeze with no fault, ms |
|---|---|---|
| `shallow-site` | 0; 40,406 | 206; 230 |
| `stopped-publishers` | 0; 0 | 146; 231 |
| `surge` | 0; 0 | 459; 344 |
| `longer-route` | 0; 0 | 58; 4 |

So it saves messages, and costs delay where it is set without need. Commit 6608ecb3 has the switches: this is `LATCH=0`.

## How long it holds

| Option | Result |
|---|---|
| Always a minute, doubling | Any passing trouble slows the bus for a minute. 12 of 30 `narrow` worlds passed, against the old design's 20 |
| Until desks withdraw their reports | It flaps, since the cheapest price removes its own evidence, and each flap overflows the link |
| **1.5 s past the last report if quick lanes had carried the load, and otherwise a minute, doubling** | 19 of 30 pass, against 16 (both with the lab's rule of isolation, which the first row lacked) |

A desk that is *starved* (the lanes fit, but leave too little to catch up in time) keeps the price until its debt is paid. Otherwise quick lanes took back the room as soon as it had been given.

A desk that goes on losing a quarter of its packets says *uncured*, and has no say for 30 s. That ends a latch only in its first 2.4 s, since later on others may depend on it.

## What is no congestion

- **A stall.** Any two late packets 20 ms apart used to count. Calm buses of real processes had a p99.9 of 73 to 86 ms, which is what the cheapest price gives. A host that waits for a core has its packets all at once, so now a queue counts only once it has stood for 5 ms.
  With 20 ms the latch came 0.3 s late on a link that was only just full, and `parting` drew 430 NAKs a second, not 306.
- **A tenth lost at random.** The mean often passed 12%. Loss is now heavy only after twelve losses more than 14% explains. `policed-site` and `tight-policer` freeze for 355 and 461 ms, against 420 and 427.
- **Anything before the first packet.** Routed publishers latched for a minute while they were still holding their messages back.

A desk is starved if its debt would take a third of the window. With a half, a rack behind an uplink with little room needed 2.8 s to get over a cut of 0.5.

## The round

A cheapest lane had a turn every 64 ms, so a message could wait 80. But a desk is current only within 50 ms, so no desk behind a jam ever was. The round is now 40 ms.
A lane of 60 messages a second then has 2.4 in a packet, not 3.8. On the tight link below, three seeds of five froze bystanders for seconds with either round.

## Why tight links collapsed

On a link with 1.3 times the room, with four desks cut off in turn, healthy desks lost messages. We had blamed the share of repair, but with a share of 0.5 two seeds lost nothing once the cause was mended.
There even slight fetching makes the queue swing by 32 ms, which desks took for other people's traffic. They then ignored it, took their loss for the path's nature, and overflowed the link for good.

| Added in turn, ten seeds | Healthy desks lose | Longest freeze of the rest, s |
|---|---|---|
| At 20730e92 | 2 | 9.7 |
| A desk no longer withdraws its report when a level queue passes for a longer route | 1 | 9.4 |
| **Heavy loss ends the excuse for a queue** | **0** | **2.8** |
| ... and for a longer route too (not kept) | 0 | 4.6 |

The withdrawal had turned lanes quick about once a second. Without it `longer-route` is no worse, but a route that lengthens in a load's first 1.5 s keeps the cheapest price for a minute.

## Not done

The latch is for a whole publisher, and not only for the lanes that those hosts hear. `top` does not yet say for whom it is set.
