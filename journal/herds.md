> Partly superseded by [one recovery design](one-recovery.md): echoes took the place of the allowance for delay, and leases that of the rate for history. The announcements remain.

# What every desk asks at once

**The problem.** The audit failed in `jam` with a key: a message took 348 ms where 250 are allowed. In that run the desks had started late, just as two
publishers each declared a topic that all 72 wanted. We cut the scene down to its first 2.9 s, and 3 runs of 23 failed, so it was no accident. We had tuned
[the mass start](mass-start.md) without a key, whose 40 bytes a packet were enough to use up its margin.

We logged every packet by kind and replayed the log through a model of the link, which has about 45 KB to spare in each 50 ms. Four things overflowed it.

| Found | Now |
|---|---|
| A publisher that started among 50 desks sent 480 Welcomes, 100 pages of names and 60 answers to Locate in 100 ms. It had multicast its names at birth, before any desk would believe them | It multicasts them after 8 ms and again after 20, and desks wait for that. A first Hello is repeated after 16 ms, not 6 |
| A new topic cost each desk a Locate and a fetch, since its first message left before anyone could join its lane | A stream that is younger than the subscription begins at 1, unasked. Its first messages also go on the control group, in three packets at the most (`publisher/debut.rs`) |
| Behind a queue of 20 ms, a desk spent its five NAKs in 3 ms, each was answered, and it then fetched a copy as well | Both sides allow for the delay |
| The rate for history grew by half between two heartbeats, which are how desks see a queue, and went on growing inside one | It grows by 5% a step, not 8%, and not while most are behind a queue. Heartbeats come three times as often meanwhile |

## Options

Real processes with a key, on one busy machine, three or four runs at a time. The seeds are 101 and up and the one that failed, with the worst repeated, and we used them while choosing.

| | Runs over 250 ms | Typical slowest, ms | Slowest, ms |
|---|---|---|---|
| As it was | 3 of 23 | 193 | 321 |
| The first two cures | 1 of 22 | 170 | 271 |
| Those, and no growth in a queue, and a pause that lasts until desks say it has drained | 1 of 24 | 112 | 702 |
| The first three, without the brisker heartbeats | 1 of 35 | 100 | 250 |
| All four (4431091) | 0 of 58 | 82 | 205 |
| **What ships (6b9b78c)** | **0 of 61** | **83** | **199** |

The figures are the audit's, which leave out time that a process spent waiting for a core. With that time in, the last row's slowest was 266 ms. The third and fourth rows also
had the first fetch and the lack of looking back that are described below, and the fifth had the latter.

The first message of a new topic took 20 to 180 ms to reach the slowest desk before, and mostly 5 to 40 ms after. What is left is desks that lose that one packet.

## What we got wrong

- [Earlier](mass-start.md#what-we-got-wrong) we had tried allowing for the delay before a repair is sent again, and seen no gain. We had looked only at the slowest message, which is noisy. A count of
  resends showed it at once: in the worst 50 ms there had been as many as there were packets.
- A desk could fetch up to the present as soon as it is told where to begin. That helped the typical run and not the slowest, so we left it out.
- A desk that first hears a lane long after joining asks for the two packets before. That is mostly waste, a third of the resends here, so we stopped it (4431091). Freezes in another
  scene then rose from 25 ms to 40 or 75, when a stream moved and its first packet was lost. It is back (ae519be).
- At first names went out only after 20 ms. The audit found that a publisher which crashed sooner was then never announced, where 5 ms of life had been enough.

## A loss that this turned up

A test with 30% loss both ways and a window of 0.7 s failed after the first change. It was not the change: the old code lost messages with 6 seeds of 150 too. Retries slow down to one in 100 ms, so a
hole had about eleven tries, each with an even chance. They now come at least 32 times in a window, and none of the 150 loses anything. The default window is not affected.
