# A desk that is behind

**The problem.** A process that falls behind should do less work for each message, and never more. Two kinds of desk broke that rule on real processes.
One that was offered twice what it could read delivered 0.55 to 0.8 of what it could. A busy one that had been paused for half a second could stay behind for as long as its load lasted.

Both were traced by printing a desk's counters at every review, and with `perf`. The simulator had shown neither. Its desks run steadily, and it charges a message the same wherever that waits.
Figures are real unless they say otherwise. The traces were made beside other work, so they show mechanisms, and do not rank small changes.

## A desk that is offered too much

The script `an-overloaded-desk-delivers-little` gives a desk an eighth of a core. It leaves its lanes, and fetches.

| What the trace showed | Why | The change |
|---|---|---|
| Its catch-up rate swung between 0.02 and 32 feeds | The controller searched for a limit as it does on a network, though a desk knows its own queue and the rate at which it serves that | It asks for what it handles, less what drains its queue to 40 ms. The controller sees only the path's delay |
| Up to 45% of what it read were duplicates, far from the window's edge | Heartbeats come through another socket, and overtake the replays. Their times were echoed, so the publisher sent again what still lay unread | The echo does not pass unread replays |
| At the edge, about a third had been named as lost before it was read | The same overtaking | What a heartbeat calls expired is given up when a later record comes, or the queue's length later |
| It went back to its lanes, and had to leave them again | A publisher that is short of CPU gives catch-up one packet in sixteen, for up to a second | Fetching is judged over 2 s, and not 0.5 |
| 160,000 events waited for an application that was quick | Reading could take four fifths of the thread | [See below](#a-busy-desk-after-a-pause) |

These were made together, and not measured apart. Duplicates fell to about 2%. Simulated, a desk that runs for 8 ms in every 40 delivers all of its 21,000 messages a second at the edge, where it delivered 12,000.

On 32 cores, each line is three runs. *Delivered* is a multiple of what the script reckons that the desk can, from the cost of a message to a desk that keeps up. That cost includes waking, so figures over 1 are usual on a quiet host.

| Messages a second | Build | Delivered | Last late, in seconds after the end |
|---|---|---|---|
| 220,000 | Before | **0.70**\*, 1.50, 1.38 | 0.8, **3.9, 2.1** |
| | A draft, in turn with that | 1.01\*, 1.80, 1.63 | 0.5, **5.9,** 1.3 |
| | 8a24cbd3 | 1.15, 1.70, 1.70 | 0.5, **4.1, over 6** |
| 350,000 | Before | **0.55**\*, 1.32, 1.23 | 1.7, 0.6, 0.3 |
| | The draft | 0.91\*, 1.43, 1.46 | 0.7, 0.4, 0.6 |
| | 8a24cbd3 | 0.92, 1.43, 1.15 | 1.1, 0.4, 0.2 |

\* The host withheld a tenth or more of the time.

### Why it cannot always be current within 2 s

Let a desk take C messages a second, and be offered r times that. The window is W. It falls behind by (r − 1)/r of a second in each second.

- **Twice its capacity, for one window.** It ends 5 s behind, with C·W messages to fetch, and none has expired. If the feed then stops, it reaches the last of them just as that expires, so every one can be saved.
  To be current in 2 s it would have to give up four fifths of them. [Promise 3](../docs/promises.md#3-repairable-for-the-window) forbids that.
- **In general** it first loses a message after W·r/(r − 1), and may [give up its backlog](giving-up-a-backlog.md) a window later. That is after 30 s at r = 2, and 34 s at r = 1.7.

The script's overload lasts 30 s. At its own rate the faster desk is offered only 1.7 times what it delivers, so **the script now usually fails on lateness,** at just the time that this predicts. It is left as it is.
In the two runs that were still late when it ended, the rest was not yet delivered or named.

## A busy desk after a pause

The script `a-busy-desk-never-gets-over-a-pause` has 2,000 topics, 1% loss and a third of a core.

[We had guessed](the-receive-path.md#what-is-left-the-cliff) that NAKs come too late for the lanes. **That was wrong.** Lanes keep their packets for 2 s, and a desk that was a second behind had every single loss mended. So gaps are still found as packets are handled. The causes were these.

1. **The backlog moved into the inbox.** Reading outranked the application. Once some 200,000 events waited, dating and tracking them took over a third of the CPU, and a desk with no gap at all stayed 1.3 s behind.
   Now a quick application goes first while datagrams wait, and the backlog stays in the spool.
2. **The gap of the pause was fetched late.** A fetch waited for as long as the desk's own queue, in case a repair lay there, though the lane had given up. It now waits no longer than a lane's oldest gap has.
3. **And it was fetched at a crawl.** The desk's own queue cut the rate to 0.02 to 0.1. A gap of 20,000 messages stayed open for over a second, and 90 MB went through the reorder buffer meanwhile.
   A desk that asks nearly alone now fetches at the feed's rate while much is held. Simulated, it has delivered over 85,000 of 120,000 messages after 3 s, against 57,000.
4. **Off its lanes, it never got back.** With so many streams, fetching alone leaves it 0.4 s behind, which did not count as a small backlog. It now returns once it has stayed within 0.5 s.
   The simulated test of desks that return together now holds in 24 draws of 24, against 22.

| Messages a second | Before: current again | The rest, after 9 s | 8a24cbd3: current again | The rest |
|---|---|---|---|---|
| 160,000 and 180,000 | Not run | | 10 runs of 12 | 0.4 to 0.5 s behind |
| 200,000 to 240,000 | 4 runs of 8 | 1.0 to 8.3 s behind | 12 of 18 | 0.3 to 1.6 s |
| 280,000, about all that it can take | 0 of 2 | 8.3 and 9.1 s, and one lost messages | 1 of 5 | 0.4 to 2.8 s |

The old runs leave out those in which the host withheld much time, and the new ones do not. No new run lost a message.
**A desk can still settle 0.3 to 0.5 s behind.** That is not traced. It is near the limit for `Behind`, so notices for 2,000 topics that keep crossing it may be what it pays for.

### What was rejected

| Option | Result |
|---|---|
| Leave the lanes when 250 ms behind with a large backlog | No clear gain in two runs. It also moves work to the publishers, which is [how overload spreads](overload-that-spreads.md) |
| The quicker fetch whenever the desk is short of CPU | Simulated, the desk stayed 210 ms behind for good in three seeds of four. A high catch-up rate keeps a desk from asking for a longer linger |
| Hold the protocol back for any application | A slow one would keep gaps from being mended, and pass for a full core. Not built |
| Credits in place of a rate, off the lanes | The desk would have to turn time into positions for each stream, and the rate was enough. Not built |

## Older losses, run again

| Case | Result on 32 cores |
|---|---|
| Ten applications stall for 8 s at 423,000 messages a second (`workloads/ten-stalled-applications.toml`), before | Nothing lost in two runs, and current after 2.5 and 9.9 s. **4.0 million lost** in one, while the host withheld 15% of the time |
| ... the draft, in turn with that | Nothing lost. Current after 2.1, 2.1 and 14.8 s, the last while the host withheld 11% |
| ... 8a24cbd3 | Nothing lost in two runs, and current after 3.7 and 14.7 s. **3.8 million lost** in one, while the host withheld 3% |
| A LAN fails at that rate (`workloads/two-lans/desk-a-fails.toml`), on six of the cores | Nothing lost in three runs. The p99.9 was 31, 127 and 283 ms |
| ... on four | Nothing lost in three runs. The p99.9 was 0.2, 1.7 and 3.4 s, and the slower two had 4 and 22 violations, whose kinds were not kept |
| Ticks of 60,000 messages into a stock socket buffer, at three desks | Nothing lost in nine runs. The slowest message took 209 to 339 ms |

So the stalled applications and the stock socket are not cured. The slow runs of the first draw millions of catch-up packets, and may be those on [memory that the virtual machine has never touched](standby-thread.md#the-same-at-a-full-load-with-a-core-for-each-desk).

## Ending many subscriptions

Ending 2,000 subscriptions with 470,000 messages waiting took 2 s. Each call took one message out of nearly every chunk of the inbox, which moved half of that chunk, and found each by a binary search in cold memory.
A withdrawn message now leaves a mark, so its neighbours keep their places and need no search. A chunk is closed up when seven eighths of it have gone, or it is about to be read.
The calls take 0.20 to 0.41 s (six runs). 72cf84a4 took 0.1 s, but withdrew only young messages.
