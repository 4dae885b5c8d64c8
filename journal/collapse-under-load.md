# The collapse under load

**The problem.** `peak` at a third of its rate with 13 desks, on 32 cores and with no fault, lost millions of messages at 72cf84a4. f6e956b lost none.
The machine could carry the load, so the loss was ours. The simulator showed nothing.

## How it was traced

Every process wrote its counters ten times a second, with the kind of each packet that it read and how long that had waited.
The small copy has ten of `peak`'s publishers and four desks of 150,000 messages a second, on eight cores. It is real, and its cores are about nine tenths full.
It was bistable: two runs of three collapsed within the first second, with a p50 of 0.9 and 3.5 s, and the third had a p99 of 39 ms. f6e956b had a p99 of 28 ms (one run).
Other work shared the host, so single runs of it show mechanisms and do not rank small changes.

The trace showed one trigger and three things that fed on it.

| Cause | Evidence |
|---|---|
| **False gaps.** The library regrouped each batch by destination, for GSO. Trails, which are newer than f6e956b, then overtook packets that they counted. A late publisher sends larger batches | Desks found 12% of packets missing in a calm run and 35% at the start, where 1% were lost. They sent up to seven times the NAKs |
| **Overflow in short runs.** A full socket admits a batch for each that is read, so every stream gets thousands of small holes | After a pause of 0.5 s, desks held 50 MB and delivered a third of the feed |
| **Fetch storms.** After an overflow a desk repeated its fetch every 3 ms, answered or not. Each names some 200 holes, which the publisher looks up in cold memory | 1,000 to 1,900 fetches a second from each desk. Publishers' own code took a quarter of all CPU, and their feeds fell to 40% |
| **Catch-up that ignored the desk's own queue.** The estimators put that down to jitter or to a longer route | Speeds of 4 to 26 feeds while datagrams waited 200 ms. Shadows also sent a probe for every two packets |

## What each change gave

| Change | Small copy, real, one run unless it says otherwise |
|---|---|
| Live multicast keeps its order | No false gaps. A p99 of 42 ms. But a pause of 0.5 s still collapsed it, at 3.0 bytes sent for each published, and so did half as much load again, at 3.3 |
| Sockets of 256 MiB, as an experiment | At that higher load: 1.17 bytes for each, and a p99 of 0.9 s. f6e956b had 1.62 and 3.7 s. **This showed that overflow was the whole cliff** |
| The spool, which does the same in the process's memory | The pause: 1.4, 1.8 and 2.3 bytes for each. The higher load: 1.5. Fetches fell to 400 a second, even with the old rule for them |
| The desk's own queue slows catch-up, bounds its echo and delays its fetches | The pause: 1.6 and 1.7, in turn with the 1.8 and 2.3 above. Two later runs gave 1.9 and 2.2. The three were not measured apart |
| No probes on a shadow that has more to send | Not measured alone, and so left in the history |

The simulated figures here are from drafts in which a desk left its lanes at 2 s behind. It now does so at 1 s, since at 2 it had made up too little by the end of a 4 s overload.

Simulated, four desks that can take 106,000 messages a second were offered 200,000 for a second. With none of the changes they were still 4.7 s late at the end, 7 s later.
With all but the spool they were 3.6 s late. With the spool they were current within 2 s, and next to nothing was sent twice.

## On 32 cores

Real, the whole 20 s of `peak` with `--rate-div 3 --desk-div 100`, three runs each, in turn with 72cf84a4. That lost 0.1 to 2.8 million messages in seven runs of nine, and had a p99 of 1.0 and 5.4 s in the other two.

| | Lost | p99, ms | Longest freeze, s |
|---|---|---|---|
| A draft, before the linger steps (two runs; the third's figures were cut off) | 0 | 114, 365 | 1.3 to 1.6 |
| A later draft, with the linger steps | 0 | 132, 260, 160 | 2.0 to 2.8 |
| b69ed894, as a release build, which the drafts were not | 0 | **149,** 42, 42 | 1.3 to 1.6 |

So the target of a p99 under 100 ms is met in two runs of three. The processes use some 26 of the 32 cores, and in the traced drafts the longest waits were in desks' own queues during the first two seconds.
At half the rate of `peak` the cores are too few: the first draft lost nothing in 8 s, but fell 8 to 10 s behind.

With the ten dispatch applications stalled for 8 s, at a third of the rate, the later draft lost nothing in three runs, and was current after 5.4 to 7.9 s. In 72cf84a4 the stalled desks lost 312,000 to 393,000 messages, and the others 205,000 to 289,000.
With 540 or 1,080 desks at a thousandth of the rate, none of this shows a gain.

## A desk that is offered twice what it can take

Simulated, with a socket of 4 MiB and a window of 10 s, in thousands of messages a second. It can take 106.

| | First 5 s | Until it is a window behind | After that |
|---|---|---|---|
| Before | 96 | 104 | **19 to 58** |
| Replays spooled in order with live data | 102 | **2 to 75, in fits** | The same |
| Replays handled at once, and no spool off the lanes | 102 | 104 | 49 to 87 |
| ... and any own queue cuts the speed, off the lanes | 102 | 92 | 91 |
| ... but only while messages are being lost (chosen) | 102 | 104 | 89 to 96 |

At the window's edge the publisher sends the oldest message first, and a heartbeat calls it lost within 50 ms. So a replay that waits that long in the socket was sent in vain.
Keeping replays in order with heartbeats should have cured that, and with a stock socket it did. With a deep one it was far worse: a desk that reads ahead handles less, so the delay that steers its speed comes ever later.

The spool costs latency at first. While it fills, reading takes most of the core, and the desk delivers a third of what it can. It makes that up in full once it has left its lanes.

On real processes, one desk with a core of its own was offered 1.2 million messages a second for 10 s (one run each, with publishers that were short of CPU too).
It delivered 560,000 a second meanwhile and 730,000 afterwards, which is short of nine tenths, and lost nothing. 72cf84a4 delivered 420,000 and lost 1.1 million.
With a stock socket, ticks of 60,000 messages froze desks for 318 ms, against 456 (one run each). That is still too long.

**Not done: being current within 2 s of the end of a long overload.** The backlog is then seconds long and still within the window. To skip it would give notices for messages that can be repaired, which promise 3 forbids.
`max_age` is the way to ask for that.

## What it costs

Live packets now form a GSO train only if one lane's packets follow each other. What that costs a saturated publisher with many lanes is not measured.
Grouping finished packets by lane, before their trails are written, would bring the trains back.

## The simulator

It missed the false gaps because it never regrouped a batch. Now the library does not either. It also told desks nothing of how long a packet had waited, and had no spool.
With those two it shows the collapse and its cure for desks that are short of CPU.

9db83fd2 is taken only for desks that are behind. Told of every wait, desks froze for 1.3 s in seed 1 of `a_surge_at_five_percent_loss_freezes_nobody_for_long`, which allows 0.7.
Other draws were not compared, so that may be chance. Real desks are told of every wait, so it is a lead to follow.

The simulator still gives each process a core of its own, and charges a fetch no more than any other packet.

## Wrong guesses

- That duplicates from repair were the cause. They were 5% of records until the sockets had overflowed.
- That the reorder buffer was the cliff. It took under 2% of a collapsed desk's CPU. So packets are kept whole before they are handled, and the reorder buffer is unchanged.
- That one overflow and then a standing queue are reason to leave the lanes. On shared cores the lanes are the cheapest way to get a message, and desks that left made it worse for all.
- That a desk's debt is known when it leaves its lanes. It shows only after the spool has been handled, so a first draft rejoined at once.
