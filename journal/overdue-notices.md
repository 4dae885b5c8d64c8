# An open notice for whatever is over a window late

## The problem

Every notice waited for the publisher's word: a heartbeat that says what has expired, or an answer that says where a stream begins. Whatever held that up held the notice up too.

- Behind a queue of 1.5 s, with a window of 2 s, notices came 3.5 s after publication (simulated).
- A stream whose start was never answered named nothing, for as long as its publisher was heard. With 1,080 real desks on one machine, 26,000 to 55,000 gaps were unnamed at the end of a run.
- Meanwhile a living publisher that had yet to answer got the notice for `>` after 2 s, or as soon as another publisher took its pause for an end. The same runs had 100 to 1,400 of those.

So the desk was too slow where it had evidence of trouble, and too quick where it had none.

## Options

| Option | Result |
|---|---|
| Give up a gap by the desk's own clock | [Rejected before](bugs/late-notice-behind-a-deep-queue.md): it throws away repairs that are on their way |
| A rule for each cause | Each new cause of delay would need another |
| **An open notice when the lag's upper bound passes the window** | Chosen. The desk already knows that bound, and an open notice gives nothing up |

The notice has its own cause, `Overdue`. `PublisherGone` would make a watcher drop its map and `replay --onto` stage a crash.

It comes 500 ms after the window. Exact notices keep a heard stream's lag within a heartbeat of the window, so ordinary losses bring none.
The lag must also have been too long for 250 ms of the desk's own running. Without that, a desk that woke from a long pause would name every stream, even quiet ones, just before it learnt the truth.

A publisher that has yet to answer now gets its window, or 15 s, and another publisher's word does not shorten that.

## Result

`lineside-lab run workloads/peak.toml --net multicast --rate-div 1000 --desk-div 4` has 310 real processes, here on four cores. The later build also has other changes of the same day.

| Build | Seed | Lost | Early notices | Unnamed at the end | Late |
|---|---|---|---|---|---|
| 72cf84a4 | 1 | 27% | 216 | 0 | 202,166 |
| With this change | 1 | 30% | 0 | 0 | 3,082 |
| With this change | 2 | 41% | 0 | 0 | 3,135 |
| With this change | 3 | 34% | 0 | 0 | 3,817 |

The two counts of what was late are not alike: the later judge lets an `Overdue` notice that is on time stand for them.

Two simulated tests that were expected to fail now pass: a queue of over a second, and desks that cannot even read the heartbeats.

A third, an overfull port after a publisher's pauses, still fails in one draw of 60, where it failed in one of ten. In that draw two messages were scheduled during a pause, and came 10.6 s after its end. The judge counts its 11 s from the schedule, and the desk from the publication, so the judge may be the one at fault.

## A living publisher that was called gone

With 1,080 desks, 48 to 5,279 streams in each run went on after a `PublisherGone` notice. A log of each such verdict, with 310 real processes on four cores and a window of 4 s, showed the cause in its first run:
the publisher had been unheard for 4.5 s by the clock, and the last 3.7 s of that lay unread in the desk's socket.

A starved publisher falls silent for 400 ms, which is true. The desk is then starved too, and its timers run before it has emptied its socket. The silence counted only time that had been read, but the window after it counted all time.
Reading ahead into a spool has made such backlogs longer, which may be why 72cf84a4 had fewer of these.

Now the window also counts only what has been read. A desk that is too far behind to know gives `Overdue`, which is true either way. The same holds for a publisher that has yet to answer.

## Costs

- A backlog of over a window in the publisher, as with a large file at a low `max_rate`, brings the notice although every message then comes. `sub` exits with 3.
- A publisher that crashes before it answers, or one forged heartbeat, keeps `>` behind for 10 s where that was 2 s.
- A desk that has never heard a publisher still takes another's word that it has ended, after about 2 s.

## Wrong guess

That the timer could simply stand still while a publisher was taken for gone. It then fired at once when a long cut ended, on every stream. It is now reset.
