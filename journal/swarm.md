# The swarm, and what it found

**The problem.** The workloads that we wrote test the failures that we thought of. The swarm makes up a small workload
from each seed, simulates it, and has the checker judge it. All figures here are simulated.

## Choices

- **A seed is a workload file.** So a failure can be read, cut down and run by `sim`, and is kept as text in
  `lab/lineside-sim/tests/found/`. Keeping seeds would not do: each change to the generator changes their meaning.
- **A few kinds of trouble for each seed**, repeated, rather than a little of all thirteen.
- **Small and cheap**, some 2,500 deliveries and 6 ms a seed, because the simulator skips idle time. One seed in four has
  a crowd or a busy feed, without which parity and shared catch-up are rarely reached.
- **Stricter than the promises.** A bus could keep every promise by reporting everything lost. So healthy desks must
  lose nothing, and nobody may if nothing crashed and all trouble ended a second inside the window. Every finding below
  but the first came from these two rules.
- **A small hold.** One seed in eight gives subscribers 64 KiB for messages behind gaps. A toy workload then meets the
  limit that a real desk meets with 32 MiB.

## Found

| Symptom | Cause | Fix |
|---|---|---|
| A loss notice 28 ms after publication, in 3 of the first 1,500 seeds | After a cut longer than the window, data came back before the first heartbeat. The publisher still counted as silent, so all that it was known to have sent counted as expired | Records are news too |
| A healthy, distant desk lost large messages at 5% loss | It fetched far more than it could hold, so after each lost piece the rest of the answer was wasted | Ask for no more than fits (8771d2b) |
| 47 subscribers back from short cuts took 2.8 s to catch up, and lost 268 messages | A livelock in shared catch-up. Packets for desks in front filled the holds of those behind. They then dropped near packets, which the publisher had struck from their wants, and gained about a message a fetch | Hold a shared record only if all before it would fit too (since [replaced](hard-pressed.md)). Over four seeds, catching up took 1.1 to 1.6 s instead of 1.7 to 3.2 s, and nothing was lost |
| A slow application lost messages 1 s after it had recovered | Polling slowly made the round trip look like 271 ms, and a fetch waits four round trips, twice | The least of three samples, and a cap on that wait. Over 100 seeds the worst recovery was 1.50 s without the cap and 0.58 s with it |
| A desk lost 31 messages after its slow port had recovered: seed 461,219, the one failure in a long run that we stopped to fix it | The port's full queue had left the round trip at 359 ms, so each lost fetch was retried after 0.8 s | The same cap on retries. Over 61 seeds of that workload the worst recovery went from 3.1 to 2.1 s |

Our first guess at the livelock was wrong. We thought that others' packets used up a laggard's pace, and stopped
charging them: 77 messages were still lost. A trace of one desk's fetches showed the full hold.

Three failures we put down to the swarm's own demands. With 64 KiB to hold, healthy desks lost messages, with notices:
two at 2 to 4 MB/s over round trips of 8 to 20 ms, and one at 7 MB/s with 60% of packets held up to 5 ms. The hold was
too small for the delay. Such a seed must now keep the promises with 64 KiB, and lose nothing with room for four round
trips; `Settings::held_bytes` states that need. In the third, 86% of the
records that reached a desk were dropped for want of room, while with 128 KiB no message took over 6 ms. Much of that waste was
[the bus's fault after all](hard-pressed.md).

## Can it fail?

We broke the subscriber in twelve ways, one at a time, and ran up to 30,000 seeds or a minute on each.

| Break | First seed to fail |
|---|---|
| A subscription starts one message late | 0 |
| It starts when the publisher is found, not when it was made | 0 |
| A notice names one message too many | 2 |
| Heartbeats do not reveal a lost tail | 6 |
| No open notice when an epoch dies | 18 |
| Nor for a stream whose start was never learnt | 18 |
| A new epoch starts before the old one ends | 22 |
| Subscribing again forgets what was delivered | 314 |
| Parity is decoded against an overwritten packet | 13,678 |
| A half-built message is kept after its loss | Not caught: the swarm does not look for leaks |
| A stale answer about a subscription's start is believed | Not caught |
| An epoch that is found after its successor is delivered | Not caught |

The workload format has no wildcards, rewinds, streams of several topics, clean closes or publishers of one name, so the
swarm has none. The protocol's scenario tests cover those.

## The long runs

Seeds 0 to 999,999 (`make swarm`), with 2.5 billion deliveries checked each time. `lineside-lab swarm --replay SEED` repeats one.

| Commit | Failed | Cause |
|---|---|---|
| 3e90bdf | 844895, 868791, 976105 | [A full hold, and reordering](hard-pressed.md) |
| 15796b4 | 648186: 136,139 messages lost, with notices | The least that a party got was a multiple of the feed's *present* rate. The feed had gone quiet, so 40 desks shared some 200 packets a second while its past expired. The window's mean rate now counts too |
| | 695524: 50 lost, with notices | A full queue left the round trip at 180 ms, so each fetch lasted 740 ms, and the pace rises only between fetches. One now lasts 100 ms at most |
| 20e843a | **None** | |
| 17bc7d5 | **None** | |

Work on [the jam](jam.md) used fresh seeds, which found three faults in it (2083639, 3102618 and 3151006, now kept as tests). Then 400,000 from 3,000,000 ran at 5511d68, 100,000 from 4,000,000 at 9fc0a7d, and
65,929 from 5,000,000 at d5de3eb. One failed: 3289503, where messages of up to 300 KB meet a hold of 64 KiB and a window of 0.5 s. Its workload loses messages on 36ac451 too.
At 74fc3ff, seeds 0 to 690,138 ran, and none failed.

Four of 355,310 seeds from 24,000,000 failed at 100678a, for want of [room for large messages](hard-pressed.md#room-for-large-messages).
With that cured (01fdd1f) none of them does, nor any of 300,000 from 31,000,000. At 4431091 one of 400,000 from 32,000,000 failed, and is **not cured**:

| Seed | Conditions | Cause |
|---|---|---|
| 32126008: 2 lost, with notices | Desks' ports carry 0.4 Mbit/s until 1.1 s before the window's end; 5% loss | The pace takes most of that second to climb from its floor. Then one desk waited 514 ms to repeat a fetch, by a round trip of 313 ms left over from the full queue. Its workload gives notices in 728 draws of 2,000, and in 652 at 01fdd1f |

That seed passes by luck now. At 6b9b78c one of 307,615 from 42,000,000 failed, and is not cured either:

| Seed | Conditions | Cause |
|---|---|---|
| 42047215: 81 lost at a healthy desk, with notices | 200 Mbit/s of large messages in 576-byte packets, 5% loss, and a hold of 64 KiB | The hold is too small for the feed, so desks fetch most of it until the publisher's link is full. Its workload loses messages in all of 40 draws, as it does at 8a9975e, and in none of 20 with 256 KiB |

That is no proof that none can. The workloads of 844895 and 976105 still failed 3 other draws of 100 at 0494e38, where a path scatters more than
the hold can take, or a repair takes longer than its publisher has to live.

At cd31037 we ran 1,000 draws of each (`sim FILE --seed N`). In both the bus is late, under reordering that the checker counts as health.

| Workload | Failed | How | With one thing changed |
|---|---|---|---|
| 844895 | 25 | A desk with a 64 KiB hold is over 250 ms behind when its application drops the topic | None fails if the topic is kept, or with 128 KiB |
| 976105 | 55 | A few messages are still missing when their publisher dies, 250 ms or more after sending them. The desk is told | Nothing is lost if the publishers live |

## Fresh seeds on wire format 6

All with `--promises-only`.

| Commit | Seeds | From | Failed |
|---|---|---|---|
| ec06b6e | 51,493 | 71000002000000 | 6: 71000002017164, 71000002024843, 71000002027265, 71000002027825, 71000002033115 and 71000002044473 |
| ec06b6e | 38,034 with state | 1071000003000000 | 7, by their last five digits: 03794, 09223, 14717, 16030, 29812, 31989 and 37888 |
| 7af0d12 | 65,000 | 73000000000000 | 7: 02457, 03566, 10023, 12563, 41539, 41581 and 45503 |
| 7af0d12 | 40,000 with state | 1073000001000000 | 6: 01259, 03365, 04838, 19792, 25411 and 33128 |
| a2835e8 | 87,136 | 170407400000000 | 2: 15056 and 32976. Both fail on cfd3108 too |
| a2835e8 | 19,180 with state | 1170407400000000 | 1: 07175, as on cfd3108 |

| Seeds | Were | Now |
|---|---|---|
| 49000001007720, 1049000003017627, 1071000003003794, 1071000003029812 | [Silent gaps](bugs/a-life-between-two-reminders.md) | Pass 41 draws each |
| 49000001008612, 49000000001128, 71000002017164 | [Early or repeated notices](bugs/first-heartbeat-has-no-time.md) | Pass 41 draws each |
| 71000002027825 | [Loss with no fault](bugs/few-packets-make-a-false-queue.md) | Passes 41 draws |
| 73000000003566, 73000000010023 | The checker did not know a notice that bears only an epoch | [It does](changed-tests.md) |
| 33021058 | [Loss with no fault](bugs/few-packets-make-a-false-queue.md) | Open: its mend was undone |
| 33157175, and the rest | [Losses](bugs/a-lease-climbs-too-slowly-for-a-short-window.md) with notices, [most not traced](bugs/small-worlds-that-were-not-traced.md), and [false alarms](bugs/a-witness-crashes-before-it-says-when.md) | Open |

Without `--promises-only`, about one seed in 130 fails on ec06b6e (39 of 4,940 from 71000000000000, and 20 of 2,808 with state). Most have a p99.9 a little over 100 ms. None of those was traced.
On d5e542b, 20 of 3,467 failed so, and 11 of 18 narrow worlds, as on cfd3108. In those a healthy desk waited for up to 2.5 s. Each of those swarms stopped at its limit of failures.

On 7af0d12 the random model ran 7,000 worlds from 73,000,000, and `storms` 1,200, of which none failed. Three of the model's did: [73004785 and 73005422](bugs/small-worlds-that-were-not-traced.md), and 73006874.
By its trace, that is a rewind into a life that was [taken for dead](bugs/taken-for-dead-and-lives-on.md), which nothing names.

## Wire format 7 against f6e956b

Many changes to the protocol landed side by side, so their sum (afc881f2) was run against f6e956b on the same fresh seeds, with stability judged too. All is simulated.

| Worlds | From | Failed at f6e956b | At afc881f2 | Only at afc881f2 |
|---|---|---|---|---|
| 4,000 small | 81408000000000 | 24 | 23 | 2 `Stale` |
| 4,000 with state | 1081408000000000 | 28 | 31 | 3 `SilentGap`, 1 `Stale`, and 4 of timing. 5 of timing failed only at f6e956b |
| 36 narrow | 81408000000000 | 17 | 19 | 2 `BackToNormal`, not traced. Neither build broke a promise |

Those six broken promises are gone. Then 110,000 more seeds ran with `--promises-only`, half of them with state (from 81423000000000 and 81428000000000). Each that failed was replayed at f6e956b.

| Seeds | Cause | Now |
|---|---|---|
| 56559468000208, 81408000000917, 81408000002269, 1081408000002059: `Stale` | The judge. It waited for a stream's next number, which lay between two subscriptions and is now left out | It waits for the next that either subscription is owed |
| 1081408000000585, 1081408000001089, 1081408000003017: `SilentGap` | A stream that started late, below its first wanted stamp | Pass since 10b376ea |
| 1081423000006900: `Stale`, in 11 draws of 12, and in none at f6e956b | **The bus.** A topic was dropped while behind, and taken up again. While the application was away, the `Current` that ended the old warning cancelled a new `Behind`. Only a thread that reads on can queue both | That `Current` cancels nothing. No draw fails |
| 1081428000014731: `NeverSynced` | The simulator. Runs begin at -1 s, and its new application took no events before 0 | It polls from its start |
| 81428000001928: `WrongRange`, in 8 draws of 20 on both builds | An `Overtaken` for messages from before the subscription, as its publisher crashes behind a queue. By reading, the queue passes for a frozen clock | [Mended](bugs/a-queue-passes-for-a-frozen-clock.md) |
| 81428000038032, 1081428000025494: needless loss | Not traced. They lose more at f6e956b: 1,093 for 802, and 20,952 for 12,618 | Open |

After those mends (1862d679), 50,000 from 81431000000000, half with state, broke no promise. Two lost messages, with a window of 0.5 s, and as often on both builds.
Of 200 draws of their smallest workloads, 81431000024374 fails 40 on each, and 1081431000015684 fails 140 against 146 at f6e956b.

The random model passed 2,000 worlds from 91,408,000. Its seeds 82001288 (a life that was [taken for dead](bugs/taken-for-dead-and-lives-on.md)) and 82001579 (a stall) fail in the same way at f6e956b.

Three of the simulator's own tests had turned red. Two expected failures passed by luck, and now try more draws. The third is [a routed start](bugs/slow-ports-prolong-a-routed-start.md).
