> Partly superseded by [`unsubscribe` stops at the call](unsubscribe-stops-at-the-call.md).

# Restarts, and topics that are dropped

**The problem.** With publishers crashing in loops while desks swapped topics, some desks were neither given nor told of messages
that they were owed. That was two faults: a restart could make a desk half a second late, and a late desk that dropped a topic
forgot what it lacked. Figures are simulated unless they say "fake clock".

## Why a restart took half a second

Our first workload had all 40 publishers crash in turn, at full size, and passed: 11.9 ms at the worst. They have to restart *together*.
A new publisher holds its messages for 55 ms while desks join its lanes, and then sent them as fast as it could. Sixteen such bursts
overflowed every desk's port, and the repairs filled the publishers' cores. Now the backlog is played a third faster than it was published
(`publisher/opening.rs`). `lineside-lab sim workloads/crash-loops.toml`, full size, one run each:

| | `round-1` | Played 1.5 times as fast | **4/3** |
|---|---|---|---|
| Times that a stream was left unsettled | 11,953 | 0 | **0** |
| Healthy pairs lost | 757,893 | 0 | **0** |
| Their p99, ms | 401 | 1.26 | **1.15** |
| Freeze, ms | infinite | 11.9 | **14.9** |
| Current after the restart, s | 0.73 | 0.14 | **0.14** |

The slower speed leaves room on a port that is two thirds full. It does not help one that the new epochs' parity fills by itself: with
8 desks on ports of 0.18 Gbit/s, the worst wait rose from 389 ms to 884, though nothing was left unsettled any more.
The first version also replayed *idle* time, so a publisher that was stopped for 2 s in its first moments stayed late for 6. The chaos test found that.

## What `unsubscribe` owes

| Option | Why not |
|---|---|
| Nothing comes after the call, as before | Whatever a late desk lacks is a silent gap, however fast recovery becomes |
| A notice at the call, for all that is not known to have come | It gives up messages that can still be repaired, which the third promise forbids. It cannot name an epoch that is not yet found |
| Always deliver up to the call | Every application would get messages after every `unsubscribe`, and every drop would cost a question |
| **Deliver up to the call only if the desk cannot show that it is current** | Chosen (`subscriber/parting.rs`). A late desk cannot shed a backlog by dropping its topic |

The end of a subscription is found as its beginning is, by a Locate, so the wire did not change. In 5,000 small random workloads with fast swapping,
crash loops and outages of up to 600 ms, `round-1` left messages unsettled in 347. Now 5 do. Each of those has lives of 0.7 s and outages of 0.6, so by inference
a life never answered the desk, which no bus could tell from a recording.

**The judges had to learn this.** The checker filed whatever came after a topic was taken up again under the new subscription, and so called delivered
messages unsettled, and an owed notice too wide. It also ended a run while a dropped topic was still being fetched. The audit forbade anything after
`unsubscribe`. It now allows a message that is older than the call, and a notice if the pair had trouble at the time. Its first run after that (`medley`, seed 4086368928)
broke `NoHistory`: notices that an earlier subscription was owed were held against a later one. One of them reached a second past the drop, since its publisher
was cut off for a whole window. The judge now files both with the earlier subscription, and passes the same records on that rule.

**Not mended:** subscribing again before a dropped topic is paid up joins the two subscriptions, so a late desk can be given up to a window of messages that it did not ask for.
To skip them, a stream would need a queue of starts as well as of stops.

## How short a life is told

An epoch must echo a nonce, so the least is one round trip. We waited 8 ms more for a hello that was spread out, and up to 24 for names, which a
desk took only after its welcome. Now a newborn is greeted at once and names its topics at once, and desks keep the names until it has answered.
An epoch's names never change, so a recording of them can do no harm. On the fake clock, with one desk and no loss:

| Each way, ms | 0.1 | 1.1 | 2.1 | 5.1 | 10.1 |
|---|---|---|---|---|---|
| Shortest life told before, ms | 8 | 8 | 24 | 24 | 57 |
| Now (`a_life_that_lasts_one_round_trip_is_told`) | 0.21 | 2.21 | 4.21 | 10.21 | 20.21 |

A shorter life still leaves no trace, though its predecessor's open notice is told. A thousand desks must be answered in turn, and a lost hello or page of names costs up to 20 ms.

## A full table of names

A desk kept every publisher's names, wanted or not, and with 262,144 of them stopped asking. A topic that it wanted then never began, and nothing said so.
A sparse table would mend that, but the path of every message indexes this one. So publishers with nothing wanted now leave a quarter of it free,
and their further names are read and not kept (`subscriber/skim.rs`). Each change of subscription has those read again. If wanted names fill the rest,
dead lives make way, and a publisher that still does not fit is `Silent`.

## The swarm's open seeds

Draws that fail, with the swarm's own hold and timers for that seed. The two that broke a promise were this silent gap. The rest lose messages with notices, in recovery.

| Seed | `round-1` | Now |
|---|---|---|
| 40652575, unsettled | 26 of 100 | **0** |
| 844895, unsettled | 7 of 100 | **0** |
| 976105 | 1 of 100, and 52 of 1,000 more | 3 of 100, and on a draft 55 of the 1,000 |
| 3289503 | 60 of 100 | 50 |
| 32126008 | 86 of 100 | 87 |
| 42047215 | 10 of 10 | 10 |
