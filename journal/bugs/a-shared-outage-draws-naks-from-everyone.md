# A loss that all desks share draws NAKs from many of them

Status: partly fixed

**How it showed.** On real processes, about every second desk asked for an outage of ten packets. Simulated, with a ticking feed and 400 desks, a shared loss drew 17 NAKs on average, and at times 333. When streams changed lanes, every desk asked for nothing at all, and could fill the way back to the publisher.

**Causes.**

1. The backoff was a few round trips of an idle path, and 5 ms at most. A repair takes far longer to silence anyone when it follows a burst, or the desks are busy.
2. If an outage's repair was lost too, the publisher took it to be on its way until the askers had seen a later packet, and between ticks there was none.
3. With long blocks a lane saved up only 11 repairs, and a NAK that is refused silences nobody.
4. A desk that joined a lane for a move asked for the two packets before the first that it heard. They were from long ago.

**Fix.** The backoff for an outage is 5 ms for each power of e in the audience. A redundant NAK for one draws a probe. Repairs are held back only while a quorum of listeners are strained, and not for as long as blocks are long.
A lane that streams are moving to is probed first, nobody looks back on it, and the old lane's last packet goes before the move.

**Tests.** `an_outage_that_all_share_draws_few_naks` and `streams_that_change_lanes_draw_no_rush_of_naks`.

**Cost.** A desk waits up to 23 ms among a hundred, and 35 ms among a thousand, before it asks for a run of lost packets, even one of its own. It was 5 ms.

**Attacked by someone else:** Of 19 fresh draws, half with other rates, audiences or buffers, 18 drew at most 4.6 NAKs for a shared loss, and [one drew 9.6](some-shared-outages-still-draw-many-naks.md) (simulated).

**Left at first.** The check from outside still finds P9 broken, on real processes: in `naks-outages`, with 96 desks, an outage drew 14.8 NAKs, and 23 in another run, where 10 are allowed ([runs](../outside-runs.md)). Nothing was lost.
The cause there was not traced. The desks share a few cores, and a NAK can silence only those whose backoffs end after its repair has come.
Simulated, with 96 desks and three draws each: 3 NAKs with no fault, at most 4.6 with timers up to 20 ms late, and 49 to 55 if all desks stop together for 15 ms in every 20.
A longer backoff would delay every repair.

**Second fix.** A backoff is waited out in steps of 2.5 ms, so a stop uses up only one. That is a clock of running time, made of timers alone.
Steps lengthen as the spread falls, so a desk's own losses cost no more wake-ups. NAKs for each outage, simulated with 96 desks, least and most of six draws:

| The desks | Before | One fresh backoff, if late | The same backoff less 5 ms, if late | Steps |
|---|---|---|---|---|
| Never stop | 2.9 to 4.0 | 2.9 to 4.0 | 2.9 to 4.0 | 2.9 to 4.0 |
| Stop for 5 ms in 10 | 3.3 to 12.2 | 3.3 to 7.0 | 2.9 to 3.4 | 3.0 to 3.9 |
| 12 in 15 | 11.7 to 26.7 | 3.7 to 9.8 | 4.2 to 9.8 | 3.0 to 5.2 |
| 15 in 20 | 32 to 50 | 7.3 to 11.2 | 7.3 to 11.0 | 2.9 to 11.8 |
| 30 in 35 | 79 to 103 | 45 to 93 | 2.9 to 4.7 | 3.0 to 3.6 |
| Have timers that tick every 4 ms | 3.2 to 9.0 | 3.6 to 5.0 | 3.5 to 5.9 | 3.3 to 3.9 |

The two that act on a late timer miss the backoffs that end just after a stop, which are not late and are the densest. The second of them failed the test.
With steps, five draws at 15 in 20 are under 3.5, and the sixth, which was not traced, is over the aim of 10.

**Cost.** With those coarse timers the worst desk's p99.9 went from between 20 and 25 ms to between 18 and 27.

**Left.** `naks-outages` has not been run again on real processes.

**Test.** `an_outage_draws_few_naks_from_desks_that_wait_for_a_core_together`.
