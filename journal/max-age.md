# The present rather than the past

**Problem.** A desk on a line with half as much room again was cut off for 3 s. It then showed old messages for 9 s, and could not choose the present.

## Options

They were weighed by argument, and only the chosen ones were built.

| Question | Chosen | Not chosen |
|---|---|---|
| How much of a hole to give up | All of it, once its first message may be too old | Only its old part: fetches go oldest first, so on a thin line all would come just too late, while live messages spoilt behind them |
| When | After one short try | At once: a quiet topic would lose a young message that one fetch brings |
| An application that is slow or away | Runs of old messages become one notice in the inbox, and each message is judged again as it is read | Only as it is read: a notice for each of a million messages |
| A live map's backlog | It gives that up when it is stale, and the backlog has more bytes than its keys | Counting messages: a few large keys would be fetched again for many small changes. Whenever it is smaller: one lost packet would make a healthy map incomplete |

## Results

Real processes in Python on busy cores, one run each: 5,000 messages of 240 bytes a second on 20 topics, a port of 15 Mbit/s, and a cut of 3 s. The last three rows are from the build with this change.

| Desk | Fresh after the cut's end | Oldest | Named in notices |
|---|---|---|---|
| A map of 500 keys, at f6e956b | Not recorded | 7 s | |
| The same, with a snapshot | 0.2 s | 3.5 s | |
| A plain subscriber | 8.8 s | 9.2 s | 0 |
| With a `max_age` of 500 ms | At once | 0.13 s | 15,276 |

A recorder on a wide port beside the last lost nothing. A Python desk of 10,000 topics spent 4.2 µs on a message with `max_age`, and 4.0 without.

## Wrong guesses

- **"The map is slow to take its snapshot."** On the fake clock it was complete after 0.21 s, and fresh only after 1.29. Its watch named no publisher, and such a watch waits to hear that none began during the cut.
- Each subscription first worked out the limit of every topic again. For 3,000 of them that took 1.4 s, against 0.3 without `max_age`. Now it looks only at the topics that it selects.

## Checked by someone else

Python on real processes and busy cores, at up to 2,000 messages a second, with cuts of 1.5 and 2 s and no random loss. It was tried with topics that retire, names used again, members that are cut off and killed, and a stream of two topics with messages of 100 kB.
No gap was silent, nothing came twice, and a patient topic beside an impatient one lost nothing. No message was over its `max_age`, but in a slow loop over a list: 0.45 s with a limit of 0.2, since a batch is judged as it is copied.

## A map skips only a backlog that is shown to be stale

A `LiveMap` skipped when its lag passed `behind_after`. That is an upper bound, so it gave up changes that were 7 to 237 ms old. The checker now holds it to `behind_after`, as it does a subscription to `max_age`. All figures are simulated.

| Rule | Worlds with a skip that was too early | Fresh after a cut of 3 s on a thin line |
|---|---|---|
| The lag | 27 of 8,000 | 210 ms |
| A missing change has been known of for `behind_after` | Not run | 310 ms, with a third of the backlog fetched, which failed a test |
| That, or a change has come from this backlog and is so old | 5 of 2,000 | 230 ms |
| **The same, and what is held goes with the backlog** | 0 of those, and 0 of 5,000 new ones | Not timed again |

The wrong guess was that the bound was the only cause. A skip also gave a notice for each gap between held changes, and the later gaps were young.
