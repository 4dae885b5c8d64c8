# How fast a backlog leaves

*Old* is f6e956b. Real runs were on six cores of a busy machine, with a trace of votes and of the pacer.

## The problem

In the scene `twins` a publisher wakes from a stop of 2.5 s, and crashes 2.5 s later. Healthy desks lost 36,000 to 48,000 messages, and at most 4 with old.
In a traced run, desks saw a queue for a moment as the lanes opened, which latched the cheapest price for a minute. At that price a backlog left at 1.4 times the feed however much room there was, so 1.6 of its 2.6 MB were never sent.

## What was chosen

The price outlasts its evidence, so only standing complaints now hold a backlog back. While there are none its speed doubles every 0.5 s, and desks report each change of verdict at once.

| Added in turn | Simulated result |
|---|---|
| A rise whenever nobody complains | Current 1.3 s after the stop. But a link with little room overflowed again and again, and lost 12 messages, with late notices |
| **A rest of 3 s for each failed rise, and a desk's complaint stands while it fetches** (2c159859) | That link loses nothing. The two were not tried apart |

Seven real runs, with the first row or with the commits below added, counted 0 to 168 messages lost at healthy desks. In six the backlog had left in time.
In one a rise failed, and about half a second of it was still unsent at the crash. Two runs passed the scene's rules on delay too. None was of exactly the code that ships.

## Waits for its own link

A send that waits for the link passed for a fit. The pacer then went slower than the link, and no call waits for the pacer. Real, `pub` on 32 Mbit/s had up to 28 MB unsent.
With 95cb8b0b it has 8 MB at the start, and the promised 4 MiB after a second.

## In the history, but not in the product

| Commits | Gain | Why not |
|---|---|---|
| c9bea551 to 7f4f5f3e | [The mends for `peak`](quick-lanes.md), with two more. Caution is brief only where no queue was seen, which cures `parting`'s 439 NAKs a second. And a desk that has not asked for the cheapest price does not back off for 50 ms: real `bad-port` had a p99.9 of 91 ms, and 205 without, in one run each | The protocol's unit tests and scenarios, `strained`, `bystanders`, `crowds` and `model` passed, but `draws` and the swarms were not run. `peak` was not measured again |
| 22a3e77d | Each wait of 2 ms for a core begins a backlog's rise again. In real `dealt-state` one left at 1.5 times the feed for 11 s. This ignores waits under 20 ms | `a_publisher_that_runs_in_fits_does_not_overflow_a_minoritys_link` loses 963 messages |

## Wrong guesses

- **That `pub-faults` was the pacer's doing.** After a publisher has been deaf for 2 s, a desk spaces its requests 360 ms apart. That shrinks slowly, and one hello lost by chance multiplies it by four again.
- **That a first latch could be short.** With 3 s in place of a minute, `parting`'s p99.9 went from 106 to 149 ms to 322 to 389, over five seeds. So a hiccup in a feed's first 1.5 s still costs a minute.
- **That `naks-outages` showed an implosion.** It drops ten data packets, and passes probes and repairs. So each outage is found in four to six parts, and most draw four to ten NAKs.
