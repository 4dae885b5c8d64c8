> Superseded by [one recovery design](one-recovery.md): history has no rate of its own now, and is fetched under a lease like any other debt.

# When many desks start at once, history gives way

**The problem.** The audit's `jam` scene failed 5 runs of 6 even with [the ration](jam.md), always in its first two seconds. There 78 desks start
within a second behind a link with under twice the room that it needs, and half of them rewind. Desks that had asked for no history were
up to 1.3 s late.

We logged every packet that the publishers sent, by kind, and replayed the log through a model of the link. History took up to 60 KB in each 50 ms,
where 40 were spare. That kept 32 ms of queue standing, and three things followed:

- A desk that starts into a standing queue takes it for the length of its path. It reported no strain, and was served outside the ration.
- The ration was cut for a queue that it was not causing, to half the feed's rate. New desks needed more than that just for what was published while they introduced themselves.
- Introductions take four round trips in turn. With a full queue and its losses, those alone use most of the 250 ms.

So no way of sharing out a full link could meet the limit. The link must not fill, and history is the only traffic there that can wait.

## Options

Real processes on one machine that was busy with other work, three runs at a time on 7 cores each. To compare quickly we ran only the scene's first 2.9 s, with
seeds 1 to 12. [The audit](audit.md) runs it whole.

| | Runs over 250 ms | Slowest, ms | |
|---|---|---|---|
| As it was | 9 of 12 | 992 | |
| Each desk halves its pace while it sees a queue (9a1474a, removed in 56d39e3) | 4 | 743 | Each newcomer starts fast and blind. Four runs had a false `Silent` |
| The publisher gives history a second ration like the jam's | 5 | 452 | It falls too slowly, and the queue stands |
| The same, cut steeply in every step | 7 | 1,229 | The others are now on time, but the link idles and the history is late |
| History pauses during a queue, resumes at 0.7 of its rate, and counts towards a convoy | 2 | 320 | |
| **The same, with warier growth, and desks join their lanes a heartbeat sooner** | **0** | **172** | Also 0 of 48 other seeds, at most 176 |

The publisher knows which fetches are for history from the Locate that came before, so the wire did not change (`publisher/rewinds.rs`).

**The heartbeat sooner.** A new desk finds a publisher by a heartbeat, which lists every route. It threw those away, since it had no names for the streams yet, and
waited 50 ms for the next. All who had started meanwhile then fetched their first messages in the same instant, which by itself overflowed the link. It now keeps
the routes (`subscriber/chart.rs`). Every new desk gains from that, on any network.

## What we got wrong

The version in the last row passed the scene, and the audit's reading then showed that it broke the fourth promise elsewhere. On the toy network:

| Found | Now |
|---|---|
| One slow port among four running desks that rewound froze the others' live topics for 2 s | Only new desks are held back, and only from 12 on. Those whose own path is clear do not pause |
| The pause starved healthy desks into calling the publisher silent | Any fetch that has had nothing for 150 ms gets one record. |
| A Locate dated in the future was never forgotten | It is dated now at the latest |
| A topic added without a rewind waited behind the history, and failed a whole `jam` run by 17 ms | Streams without history are answered first |
| When the 2 s of giving way were up, all that was left went at once, and filled the link | History keeps to the rate until it is finished |
| On a wide network, a feed that had just started set the rate far below its own, and it grew only as fetches came. A topic added meanwhile was 646 ms late, in a `medley` | The rate follows the feed, starts at twice it, and is wary only near where it met a queue. A desk that pulls gets its live topics first too. That seed's first 4 s: 643 ms before, 67 after |
| After a cut, a rationed convoy sent ten packets a second. Each counted as feeding every member, so when the link dropped a few, 45 desks called the publisher silent | An idle convoy is sent a record every 35 ms |

Our first guess was that the ration started too low, and our second that NAKs were repeated into the queue. We tried allowing for the delay before a repair is sent again, and
took that out, having shown no gain. [That was a mistake](herds.md).

**What it costs.** Twelve or more new desks on a wide network now take about 0.5 s over a light history that took 0.05 to 0.2, and about 1 s if some of them have slow ports (toy network, before the last row above).

## The audit's "not proven"

One `rerun` seed never closed a feed during a rerun, and we had suspected a rule about convoys. The cause was rounding. Six groups among three publishers of 36, 36
and 37 topics came out as one, two and three, so one of them had a group for a convoy and needed no rerun. Borders are now rounded to the nearest (`publisher/territory.rs`), which is also fairer.
