# A publisher's fixed costs: wake-ups, reports and lanes

This follows [thin lanes](thin-lanes.md) and [the send path](the-send-path.md). In the shootout's `fanout` at 1% loss, a publisher took 3.2 times the CPU of Aeron's.
At its real rate of 75,000 messages a second it took 3.3 to 3.8 µs a message, of which 2 were sends, wake-ups and page faults.

Except in the last section, real figures are from a few cores of a virtual machine (AMD EPYC) whose other cores were overloaded, and whose host often withheld them. **Like runs differed by up to 40% in CPU, and their tails mean little.**
So counts of packets and calls are given wherever they decide a question. Aeron is the C driver of 1.44.7.

## Where the time went, and the limit

One publisher of 10,000 messages a second, which is one of `fanout`'s four, flushes every 0.5 ms to 12 desks with 8 of its 50 topics each. Thousandths of its core, by `perf`, one run each:

| | Aeron | Before |
|---|---|---|
| The application's own sleeps | 23 | 22 |
| The background thread's wake-ups, timers and reads | | 49 |
| Sends, and the test bed's interrupts for them | 46 | 95 |
| Reading reports of departures | | 13 |
| User space, with the load program | 11 | 38 |
| **All** | **83** | **222** |

**Half of Aeron's CPU is below the limit.** Raw UDP that repairs nothing, with one group and full packets, takes 0.73 to 0.76 of Aeron's (one run each at 10,000 and 40,000 a second). Most of that is the application's sleeps.
With a group for each topic, raw UDP takes 1.2 times Aeron's at 40,000 a second. That is the limit for any bus that sends each desk only its own topics.

## What was changed

**A flush's early probes leave with its data.** They were due 0.25 ms later, so the thread woke after nearly every flush. It also woke for later probes, most of which then turned out to be needless.
Now the early ones follow the data in the same system call, unless flushes come within 0.25 ms of each other. The later ones wait for the next flush, if that is expected within 2 ms.

| In that case, one run each | Before | After |
|---|---|---|
| Calls to send, a second | 3,730 | 2,060 |
| The background thread, in thousandths of a core | 118 | 26 |
| The process | 222 | 171 |

A loss also shows 0.25 ms sooner. The price is that a burst of loss can take the early probe with its packet, and the next probe comes after 4 ms. Probes rose from 2,500 a second to between 2,000 and 3,150.

**A small batch that enters an empty socket asks for no report of its departure.** Reading those took 3.5 µs a batch, and an empty socket already shows that the last batch has left.
At 75,000 messages a second, reads of reports fell from 4,000 a second to 160. With the looks at the socket that replace them, their share of the profile fell from 3.4 to 1.1% (one run each). **That does not show in the total.**
Heartbeats are still reported, and so is every batch that finds anything in the socket, so a link that narrows is seen one batch later. See [the publisher's own queue](own-queue.md).

**Twice as many bytes may gather while lanes take turns.** At linger step 1 the turn comes every 1.5 ms, but the thread woke for every 6,000 bytes. With 75,000 messages a second, no flush, and the step fixed, two runs of 3 s each:

| Bytes that may gather | Calls to send, a second | CPU, s | p50, ms |
|---|---|---|---|
| 6,000 | 2,840, 2,660 | 1.12, 1.12 | 1.11, 1.18 |
| **12,000,** which is the pacer's bucket | 2,250, 2,190 | 0.78, 0.93 | 1.11, 1.31 |
| 30,000 | 1,930, 1,880 | 0.95, 1.17 | 1.47, 1.44 |

## A lane for each audience: built, and not shipped

Only routed publishers price a layout with one lane for each set of listeners, joined two by two where they bring the least that is unwanted. We tried that on every bus.
**Simulated,** one run of 3 s each, with the first and simplest form. Each cell is before → after:

| | Data packets, thousands | Bytes at a desk for each that it wants | A desk's cores | A publisher's |
|---|---|---|---|---|
| `peak`, 13 desks, a sixth of the rate | 908 → 668 | 1.70 → 1.48 | 0.149 → 0.117 | 0.031 → 0.026 |
| `uniform-interest`, 13 desks, a tenth | 626 → 586 | 2.42 → 1.91 | 0.155 → 0.124 | 0.026 → 0.026 |
| `popular-interest`, a fiftieth of its desks, a twentieth | 105 → 104 | 2.17 → 2.02 | 0.071 → 0.066 | 0.009 → 0.008 |
| `peak-slice`, 100 desks, half | 394 → 394 | 1.71 → 1.53 | 0.064 → 0.057 | 0.065 → 0.064 |
| `peak-slice`, 1,000 desks, a quarter | 259 → 260 | 1.80 → 1.77 | 0.045 → 0.044 | 0.138 → 0.135 |

Joining by the whole cost, and not by unwanted messages alone, saved 19% of the packets with 100 desks, but brought them 1.80 bytes a byte.

A fuller form spread unheard streams over the spare groups, waited until every listener was known, and moved streams for one flooded desk among many. Streams moved a quarter to a half more often than today. It failed 4 of the suite's 2,008 tests:

| Test | What was behind it |
|---|---|
| A lone slow port | Freezes of over 250 ms in 5 of 150 draws, against 1. In the one that was looked at, the port overflowed soon after early probes had come back |
| A rack whose desks lose multicast | 2 of 150, against 0. The lanes had left more room, so catch-up had sped up further before the link overflowed |
| The fuzzing of members | [An old crash](bugs/a-forged-catalog-crashes-a-desk-of-members.md), now fixed |
| A lossy tunnel | One false `Silent` in 8,000 draws, at seed 3028. It was not traced. Today's layout showed none in 8,000 other draws |

The last form is only for feeds of 5,000 messages a second or more, and passes the first two tests. It has not been through the whole suite or run on real processes, and it gains nothing at the size that matters, so it was taken out.
It is in the commit "Price a layout by audience on every bus whose listeners are all known". A site with tens of desks would gain up to a fifth of its CPU from it, and so would the small stand-ins for `peak`.

## Fewer lanes at the price of unwanted bytes: not taken

`fanout` with 12 desks and four publishers of 10,000 messages a second, with the first change above and a cap on lanes. Two runs of 3 s each, of a build with assertions:

| Lanes | Data and probes, thousands a second | A publisher's CPU, s | A desk's | Bytes at a desk for each that it wants |
|---|---|---|---|---|
| **44** | 8.5 and 3.2 | 0.55, 0.36 | 0.31, 0.22 | 1.5 |
| 20 | 8.1 and 2.3 | 0.54, 0.49 | 0.36, 0.35 | 2.6 |
| 10 | 7.3 and 2.0 | 0.36, 0.39 | 0.41, 0.44 | 3.7 |
| 4 | 5.2 and 2.0 | 0.49, 0.39 | 0.40, 0.51 | 6.0 |
| 1 | 3.1 and 2.0 | 0.41, 0.45 | 0.38, 0.50 | 7.7 |

Packets hardly fall until a desk gets nearly everything, since a flush has only five messages. Each desk is then woken by every flush of every publisher. Twelve desks lose more than four publishers gain, and a thousand would lose far more.

## Also tried, and left out

| | Result |
|---|---|
| Rounds of 250 µs in place of 100 at step 0 | 13% fewer calls and 9% less CPU, for 0.08 ms at the median, in the one calm pair of two. A lost packet would wait longer three times: to be sent, to be probed and to be answered. The tail comes first, and crowded machines take step 1 anyway |
| A turn's data before its probes, so that it covers more of them | Simulated, 13 desks at step 1: 8% fewer probes, which is 0.1% of packets |
| Forgetting a lane's old packets at heartbeats, and not at each send | Those two cold reads are 4% of a busy publisher's profile. It can change a fault test's draw, so it was taken out with the layout above. Its gain was not measured |
| Faulting the window in by chunks, with `MADV_POPULATE_WRITE` | A bare loop: 1.87 µs a page against 2.09. Faults are 8% of a publisher, and only until its window has filled once |
| Huge pages for the window | 8 µs for each 4 KiB here, and stalls of up to 9 ms |
| Reading only sockets that have something | Not built. Empty reads are 2 to 3% of a publisher, and the `ppoll` that would replace them costs about as much |
| Less filler in trials of trains | Not built. It is 2 to 3.5% of the bytes of a publisher's first seconds, and later a sixteenth of its repairs at most |

The switches of these trials are in the commit "Add switches for trials of the publisher's rounds and layouts".

**Wrong guesses.** We expected packets to be nearly all of the gap to Aeron, as [thin lanes](thin-lanes.md) had concluded. More than half of it was the second thread.

## Where it stands

At d5a07800, three runs each in turn, with under 0.3% of the machine's time withheld. Every message was delivered.

```sh
bench/shootout/run fanout --desks 12 --rate 40000 --conditions 1 --seconds 5 --system aeron --adapter ...     # ten cores
bench/shootout/run latency --light --desks 1 --layout 0/1/2/3/4 --offloads card --rate 600000 --conditions 0 --seconds 4 ...
```

| | Aeron | 51845137 | Before these changes | Now |
|---|---|---|---|---|
| `fanout`: a publisher's CPU, s | 0.52, 0.44, 0.44 | 1.50, 1.24, 1.39 | 1.51, 1.53, 1.52 | 0.80, 0.79, 0.84 |
| ... the median over Aeron's | | 3.2 | 3.5 | **1.8** |
| ... a desk's CPU, s | 0.81, 0.76, 0.77 | 0.55, 0.52, 0.49 | 0.56, 0.54, 0.54 | 0.44, 0.45, 0.47 |
| ... p99.9, ms | 6.4, 5.1, 1.9 | 8.3, 12.1, 2.4 | 5.2, 4.1, 3.2 | 11.3, 3.1, 1.9 |
| ... bytes sent a byte | 1.25 | 1.45 | 1.45 | 1.51 |
| 600,000 a second: the publisher's core, median ns a message | 1,609 | 1,294 | | 1,350 |
| 75,000 a second with no flush, on a core of its own: CPU, s in 4 | | | 1.85, 1.83, 2.03 | 1.85, 1.96, 2.08 |

**Only an application that flushes, or a publisher at a linger step above 0, has gained.** In the last row the thread spends 57% of its time sending 27,000 packets a second, with the test bed's interrupts, 20% in user space, and 17% being woken 6,000 times a second.
Fewer packets would cost unwanted bytes, and fewer wake-ups would cost latency. In user space, about a third of the time is the first touch of a cold place in some lane's or stream's queue.
In `fanout`, what remains over Aeron is 11,000 packets a second against about 3,000.
