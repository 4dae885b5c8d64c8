# Overload that spreads

## The question

With 54 desks at the full rate on virtual machines, [publishers sent 58 GB of catch-up beside 25 GB of data](a-thousand-desks.md), and 52 desks lost messages.
Neither eight simulated worlds with stolen time nor real processes on one machine did that: catch-up stayed under a seventh of the data. So a few machines must answer this: **what raises the desks' speeds while their tunnels overflow?**
A dozen desks at the full rate should be enough, with each printing its controller's state at every step.

## What the trace showed

There were 40 machines: 14 relays, 14 for the 40 publishers, and 12 desks. The desks lost 19% of their messages.

**The desks' own cores were full.** On those machines a delivery cost 2.4 µs with the lab's checker, and a desk wanted 440,000 a second. The earlier run's desks had also used 0.95 of a core on average, which we had not noticed, since their machines were two thirds idle.
Eight of the twelve were a second behind in their sockets at some time, left their lanes, and fetched the whole feed. That was the catch-up. It turns one multicast into a stream for each desk, at the publishers and on every link that they share.

With packets 85 times as dear, the simulator then gave the same picture: 0.61 packets of catch-up for each of data, where the machines had 0.57. Beside twelve such desks on one uplink, six healthy ones lost 2 to 4%.
Those had cut their own rates to the least. The overloaded desks did not, for three reasons:

1. **They had learnt their own queue as the path's jitter.** A wait that swings by hundreds of milliseconds while little is fetched taught them to tolerate 312 ms. Learnt jitter is kept for as long as some delay stands, and their own fetching kept the uplink's 50 ms queue standing.
2. **Each claimed a whole feed.** A desk that leaves its lanes begins at the rate that it had been reading. It multiplied that by the number among whom the publisher divides it, which undid the bound on what a link is offered. Rates were 8 to 17 feeds.
3. **They kept that rate on going back to their lanes,** and so were sent two or three feeds when they could not read one.

## What each fix gains

Simulated, one run each, with the desk's new steering by its own queue in all rows but the first. There are 12 overloaded desks and 6 healthy ones behind an uplink that loses a tenth of its time.
The figure is the worst healthy desk's p99, in seconds. With no overload it is 0.2.

| | Healthy desks want a tenth of the topics | They want half |
|---|---|---|
| 6f2abfd8 | They lose 2 to 4% | 5.0, and five lose some |
| None of the three | 5.0, and one loses some | 1.9 |
| Only the second | 4.2 | 2.7 |
| Only the first | 0.7 | 4.1 |
| **All three** | **0.4** | **1.1** |
| ... and cuts spaced by a round trip without the desk's own wait | 0.4 | 0.8 |
| That, without the first | 1.1 | 2.2 |
| That, without the second | 0.5 | 3.3 |
| That, without the third | 1.3 | 1.1 |
| That, and no jitter tolerated off the lanes | 0.4 | 2.6 |

Runs differ by a factor of three from seed to seed, so the quicker cuts were not kept. Nor was a rule that a crowd begins at the first rate: over four seeds it changed nothing for the healthy desks.
Most of these trials are in commit 23c70d4d.

On 50 machines with quicker processors, 16 desks at the full rate lost nothing with the fixes, and catch-up was 0.02 of the data. Without them and the new steering they lost 1.5%, and it was 0.36.
That is one run each, and the second had worse hosts. At four fifths of the rate neither lost anything.

**What is left.** Healthy desks lose nothing in these worlds, but are still up to 2.8 s late at p99 in the worst seed, since catch-up keeps a full link near its limit.
And the overloaded desks lose 30 to 60% where their cores could take 85%. The link cannot carry their fetches beside the lanes, and they do not give up a backlog until they have lost messages for a whole window.

On [184 machines](a-thousand-desks.md#the-second-answers), 54 desks at the full rate still lost 14%.

## A starved link that only some feeds cross

This second cause is traced, and not fixed. In a rehearsal with 108 desks, three relays of ten lost 40 to 51% of their time to their hosts. They sent 1.5 to 1.8 Gbit/s, where the bare load is 0.95, and desks missed about an eighth of all their packets.
The desks' rates stayed between 0.2 and 1.0 of a feed, and their backlogs on those feeds reached the window's edge.

- They read a loss of under 1%, since a run of lost packets counts as two at most, and one that spans a silence as none.
- The delay on those feeds swung between 0 and 300 ms. They tolerated 60 to 150 ms of it as jitter, and each dip ended the finding that the queue overflows.

The likely cure is to count whole runs over about a second, and cut the rate and the repairs while that share is heavy. It needs a rate for each path, or two bad relays would slow every feed's catch-up.
It would also change how every lossy path is judged, and we did not try it. Catch-up may not be the whole of it, since publishers sent more repairs than catch-up in these runs.

## A publisher's own full link

The outside scene `narrow-2x-rewind` starts 24 desks with a rewind of 3 s, behind a publisher whose link is twice its feed. They lost 33,299 messages (real).
The publisher waits for its own queue, so nothing is lost there, and the delay is level at 17 ms. A level delay without loss is taken for a longer route. Desks that came to believe that asked for four feeds, and were sent replays as well as the catch-up group.
The replays then took most of the link.

Now members of a group get no replays while the publisher's link is full. The scene lost nothing, and was current after 3.9 s. So did `narrow-1.5x-crowd-cut`, which had lost 66,270 (one run each).

## Heavy loss that goes on

In `desks_catch_up_within_the_window_after_a_spell_of_heavy_loss`, twenty desks that have lost heavily stay off the catch-up group, and share one rate by unicast. Each then gets so few packets that its reading of the loss stays at 20% for over a second after it has fallen, and that rules out a quick start (simulated, one trace).
We changed nothing. The one known cure multiplies the rate by the number of desks, as the second cause above did.

## Wrong guesses

- That the desks' own tunnels were what had been full. We built a link with stolen time for the simulator, and eight worlds with it showed nothing, since their desks had CPU to spare.
- That the quick start of a fetch on a stalling path, or the quickest crowd's rate, was to blame. Neither showed in the trace.
- That the three fixes would cure the large runs, on the strength of one with 16 desks on quicker processors.
