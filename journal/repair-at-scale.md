# Repair with a thousand desks

Figures are simulated, one run each, unless they say otherwise.

## The problem, and how we knew

[On 210 virtual machines](where-the-time-goes.md), 1,080 desks at 1% loss had a worst p99.9 of 4.5 s, where the fabric's was 0.6. There was next to no parity, repairs were twice the data, and half of all NAKs were redundant.
The simulator showed none of it. It lacked two things:

- **Stalls.** A virtual switch that waits for a core holds packets, and then delivers them at once. The link fault `stall` now does that.
- **A publisher's waits.** The library tells the protocol how long each request has waited in its socket. The simulator did not.

With stalls, `workloads/hard/stalling-fabric.toml` gave a worst p99.9 of 2.6 s, as many repairs as data packets, and 66% redundant NAKs. There were four causes:

1. **Every wait passed for a full link.** Desks then spread their NAKs over 50 ms, and began to fetch at a tenth of the feed's rate. So an outage of 0.4 s took 2 s to pay.
2. **NAKs were repeated by the shortest round trip,** which is a fraction of the usual one where packets wait for cores.
3. **Parity went ahead only above 80,000 NAKs a second.** A virtual machine's core is full at a third of that, and its link sooner.
4. **Suppression has nothing to suppress.** Two desks in two hundred lose each packet, and each asks once. Only a symbol that comes before they ask can save those requests.

## What we built

| Part | Where |
|---|---|
| A silence that ends in a clump of late packets is a stall, and no sign of a full link. Desks that keep seeing those NAK at once, and begin a fetch at three times the feed | `subscriber/path/clumps.rs` |
| On such a path, NAKs are repeated by the measured time of answers | `subscriber/live/answers.rs` |
| A NAK that is read 4 ms late counts twenty times towards the publisher's limit | `publisher/live/crush.rs` |
| NAKs state how long answers take. A busy lane with many of them sends a symbol for each block, within twice that time | `publisher/live/blocks.rs` |

`workloads/hard/stalling-fabric-small.toml --packet-cost 8 --wake-us 20` has 1,000 desks and three publishers. Times are in ms, and the rest are packets a second.

| | p99 | p99.9 | Worst desk's p99.9 | NAKs, a publisher | Repairs and parity, a publisher | The same, a desk |
|---|---|---|---|---|---|---|
| The limit: the same stalls, with no loss | 70 | 239 | 416 | 0 | 71 | 50 |
| 17fcd608 | 295 | 557 | 1,250 | 4,062 | 4,102 | 485 |
| The first three parts | 83 | 290 | 562 | 5,632 | 6,918 | 137 |
| ... without NAKs at once | 110 | 366 | 615 | 5,956 | 5,220 | 387 |
| ... without the quick fetch | 87 | 366 | 732 | 5,534 | 7,199 | 135 |
| ... without the measured time | 99 | 377 | 681 | 6,309 | 8,355 | 259 |
| All four | 89 | 302 | 550 | 2,498 | 4,347 | 229 |
| **The same, with the quick fetch limited (91149e99)** | 117 | 370 | 570 | 2,712 | 4,888 | 237 |

A desk takes 0.073 of a core, where it took 0.054. That may be because 17fcd608 spent part of the run at longer lingers, which we did not check.

- **Blocks alone,** at four times the rate, took a publisher's NAKs from 9,100 to 2,700 a second, its repairs from 11,200 to 4,900, and its core from 0.67 to 0.45. Desks took 4% more.
- **Late NAKs alone** matter once a publisher's core is full. With 400 desks at 3.5% loss, the worst p99.9 is 68 ms with that rule, and 1,110 without. It was 202 before the simulator told publishers of their waits.

### On real machines the result is mixed

These are single runs, on hosts that withheld 15 to 20% of the time. [A thousand desks on many machines](a-thousand-desks.md) has more.

- At a twentieth of the rate, cf485d21 lost nothing. Its p99.9 was 621 ms and its worst desk's 3.2 s, against 2.0 and 7.7 s with 17fcd608.
- At a tenth of the rate, 1,080 desks lost 0.11% with cf485d21, and 0.27% with 17fcd608. **Parity was still only 4% of the data packets, and repairs 1.9 times them.**
  The likely reason is that a lane has about 80 packets a second at that rate, and blocks need 100. We did not confirm it.
- At the full rate, with 54 desks, the fabric overflowed and stayed so. **cf485d21 lost 13.6%, and 17fcd608 7.4%.** The quick fetch is a suspect, since it came back within 2 s of each sign of a full path.
  So 91149e99 allows it only for the first half second of a fetch, and not within 10 s of such a sign. No simulated world of ours shows that collapse, so the simulator cannot say whether this is the cure.

## Wrong guesses

- **That parity would win by far.** It wins at the publisher. But a symbol costs each of 200 listeners a packet, where two resends cost two, and a lost packet waits for its block. On a LAN a NAK is answered in a fraction of a millisecond, so there it stays off.
  A thin lane cannot use it at all, since a block would be one packet.
- **That desks should simply never be cautious.** Forced, that filled a publisher's core with NAKs, and the worst p99.9 was 6.4 s. Caution had been hiding the third cause.
- **That the measured time of answers suits every path.** On one that is only lossy, each lost answer lengthened the next wait. Desks with a 64 KiB reorder buffer lost messages in 30 seeds of 60, against 6.
- **That the rate of the last second would do** to tell a clump from a draining queue. It is too low while a load is new.

## An overloaded desk, on real processes

`outside/finds/core/an-overloaded-desk-delivers-little` gives a desk about an eighth of a core, for 30 s. What it *can* read is its CPU time over the cost of a message to a desk that keeps up.
The four cores were beside other work, and that cost varied by a factor of two between runs.

- There were twenty runs, on several builds and at several rates. We saw no wrong delivery or notice, and `Overloaded` came in five or more.
- **It delivered 0.4 to 1.4 of what it can,** and about 0.8 in the median run. The aim was 0.9.
- It was current within 2 s of the end in 11 of them. In most of the others it had yet to lose messages for a whole window, and so might not give its backlog up.

Two causes showed in its counters. It goes back to its lanes every few seconds, and is swamped again. And at the window's edge about a third of what it fetches comes in vain, since a heartbeat names those messages as lost while they wait in its other socket.
We kept it off its lanes (63576955), which looked like a threefold gain between single runs at different rates. In runs made in turn on one build it delivered 2.5, 2.4, 2.7 and 2.6 million messages, against 2.5, 2.8 and 2.7 without. So that was taken out again.
The second cause is probably why, and should be mended first.

## The other losses

| Cause | Attempt | Result |
|---|---|---|
| A desk without multicast gives up its copies for a queue that is the publisher's own | A publisher whose own link is full disregards `is_congested` | **Kept.** The real script passed 3 runs of 3, though it had also passed once without this. The scripted test fails without it |
| `Overloaded` came after under a window of losses, since any loss of the desk's counted | Only the epoch's own expiries count | **Kept** |
| Desks that have yet to report share one allowance of repairs | They share 64 | **Kept.** Found with 10,000 desks, which were not run again |
| Shadows are held to half a feed while they seem unused | Three feeds, if a debt is over half a window old (51ac3155) | No gain. Beside 64 spinning processes, desks were current after 2.7 to 4.1 s, against 2.9 to 4.6, and none lost messages (real, three runs each). The simulator did not show the cap biting |
| A desk without multicast takes 0.3 s to find that out, for each epoch | A new epoch inherits it from its host (51ac3155) | 15% fewer lost on a path that jitters, and 12% more with quick restarts. Every seed still loses |
| Catch-up is slow while heavy loss goes on | Desks share shadows if most of them lose as much (63f5074c) | 4 seeds of 200 lose, against 11, but they lose five times as much in all |
| The same | A debt is paid at twice the speed that it needs, while no packet waits (63f5074c) | **None of 200 lose.** Not kept: it multiplies the speed by the number of desks, and was not tried behind policers, where loss is the only sign. It is the best lead |

Nothing new was tried for short queues, policers, small reorder buffers, two LANs, slow routers, or a backlog that narrow desks keep unsent.

## The full rate, and 10,000 desks

**`peak` at full size and rate was not run for a window.** That takes about three hours of one core. `workloads/peak-slice.toml --duration 11` has a fifth of the publishers, with all 1,000 desks and each lane's real rate.
It lost none of 946 million messages, and the worst desk's p99.9 was 1.9 ms. A publisher took 45,000 NAKs a second, and its repairs were 1.8 times its data's bytes.

`workloads/ten-thousand-desks.toml --duration 30`, at 7a6572d8, in packets a second:

| Desks | Control, out of a publisher | Control, into it | NAKs | Lost | Freeze | False `Behind` |
|---|---|---|---|---|---|---|
| 1,000 | 89 | 131 | 113 | 0 | | 0 |
| 10,000 | 257 | 298 | 988 | 0 | 2.6 s | 161 |

Control packets rose 2.9 and 2.3 times, where the aim was 2. The run is shorter than the time in which all desks report once, so it is mostly of the start. What stops 10,000:

1. **The start.** Publishers dropped 118,000 requests as too frequent. The false alarms that we looked at began then, and lasted for over a second.
2. **A publisher does not know its audience.** After 30 s each knew about 4,350 desks, and its table ends at 8,192. Six NAKs in ten were refused, which the shared allowance would explain.
3. **NAKs grow with the audience.** At the peak rate a publisher would get 450,000 a second, so it would depend on parity that goes ahead. That has not been run.
