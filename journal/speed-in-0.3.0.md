# The targets for speed in 0.3.0

Four of the six targets are met, one is missed, and **one got worse.** All figures are real. Those on one machine are three runs, in turn with 51845137.
[Where the time goes](where-the-time-goes.md) has the tables at full size, before and after. Each entry that is linked here has its changes' own gains, and what failed.

| | 51845137 | Now | Commit | Target | Goal |
|---|---|---|---|---|---|
| 1,080 desks at a twentieth of the rate: the worst desk's p99.9 over the worst path's (one run) | 2.1 | **1.5** | a4a93eaf | 3 | 2 |
| [Bytes sent for a byte of payload](parity-on-thin-lanes.md), in that run | 3.03 | **1.90** | a4a93eaf | 2.0 | 1.5 |
| [A full desk that stops for 200 ms](a-stall-costs-its-length.md): its median freeze, ms | 281, 251, 246 | **206, 205, 205** | 2962dae7 | 280 | 230 |
| 13 pinned desks at a third of the rate: the worst p99.9, ms | 22, 17, 14 | 39, 27, 22: **worse** | 2962dae7 | Half of 51845137's | 5 |
| [A full desk's CPU in the bus's own code](the-desks-in-order-path.md), over 51845137's | 1 | 0.96, 1.02, 0.94: **missed** | 20b44942 | 0.75 | 0.5 |
| [`fanout` at 1% loss: a publisher's CPU](the-publishers-fixed-costs.md), over Aeron's | 3.2 | **1.8** | d5a07800 | 2 | 0.5 |

The first row says little about the changes. On those calm machines 51845137 met the target too, and the worst desk's p99.9 was alike: 251 ms then, and 269 now.
After these commits, the hold on first messages was put back, and old holes got turns in catch-up. No row was measured again.

## What stands in the way

**The tail of 13 pinned desks.** The new build was worse in each of the three pairs, and the host withheld under 3 core-seconds from any run.

| | 51845137 | 2962dae7 |
|---|---|---|
| Median, ms | 2.5, 2.3, 2.3 | 2.8, 2.6, 2.8 |
| p99, ms | 7.1, 6.2, 5.3 | 10.6, 8.0, 8.1 |
| Longest freeze after the start, ms | 58, 63, 28 | 95, 72, 98 |
| A desk's cores | 0.35, 0.34, 0.32 | 0.38, 0.36, 0.37 |
| A publisher's cores | 0.42, 0.41, 0.41 | 0.42, 0.41, 0.42 |

Forty publishers take 17 of the 19 cores that the desks leave them, and the bridges need those too. So they wake late, and that holds the linger above step 0: [a smaller run](a-stall-costs-its-length.md) at step 0 had a p99.9 of 2.1 ms.
**The change for the worse is not traced.** The suspects are the larger batches at steps above 0, and the kernel's work for each desk's several sockets, which this test network charges to publishers. Run each change by itself on 32 idle cores first.

At half the rate, unpinned, neither build lost anything. The worst p99.9 was 2,794, 30 and 20 ms for 51845137, and 149, 36 and 111 now. The host withheld 18, 3 and 1 core-seconds, and 24, 1 and 11.

**A desk's CPU.** With one socket the bus's own code took 0.73 of what it did. Several sockets cost nearly all of that gain, and the whole desk now takes about a tenth more than it did.
We kept them, since a freeze ranks above CPU. Reading all of them into one buffer might win back half.

**Bytes, and Aeron.** 1.5 bytes needs thicker lanes, or a wait of about 200 ms. Half of Aeron's CPU is below what raw UDP takes.

## The outside tests of overload

Real, on three cores each, with the release build of 7841b3f1 and three fresh seeds.

| Scene | Passed |
|---|---|
| A starved relay; slow desks beside healthy ones; lossy desks and a busy publisher; wide links; many desks with light loss | 3 of 3 each |
| Three seconds of overload | 2 of 3. In the other, not all were current within 12 s |
| A crowd that is back from a cut | 1 of 3. The others lost 880 and 1,732 of 1.15 million, where about 70,000 used to be lost |
| `publish` beside desks that are back from cuts | 1 of 3. It was held for up to 6 s in the last |

The other outside tests have not been run on this code.
