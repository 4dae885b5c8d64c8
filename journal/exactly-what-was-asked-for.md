# Deliver and name exactly what was asked for

All figures are from the fake clock or the simulator.

## The problem

Three wrong answers were known, and a fourth, a silent gap, turned up while they were being mended.

| What | How it was known |
|---|---|
| A topic that was dropped and taken up again brought the time between | 10,909 such messages on real processes |
| A paused desk that rewound by 1 s got messages 0.45 s older | Seed 73005422 of the random model |
| A rewind's notice spanned messages that had been delivered | By design, past 4,096 notices |
| Messages of a topic whose name came late were passed over | Seeds 81001625 and 81002527, of 3,000 fresh ones |

## A message is judged by its stamp, and never by its number

The guess for seed 73005422 was a clock sample that had waited in the socket. The trace ruled that out: delivery began at message 42, in the middle of a burst (30 to 45) that has one stamp.
The desk had been paused for longer than the window, so the publisher no longer knew where the rewind began, and gave a number that errs early. Held records were checked against the start's stamp at that moment, which removed 30 to 41.
But unicast is read first, and 42 to 45 were still in the multicast socket. The first topic of a stream had no bound by stamp, because its number was thought to be enough.

So each stream has a floor, and each topic a list of breaks. The floor alone mends the seed, and the breaks alone the joined subscriptions. A message costs one more comparison.

The join had been deliberate: a hole that follows a call to subscribe looks like a silent gap. It did look so to the lab's judge, in 7 of 3,000 swarm seeds, which I learnt only after the change was in.
The judge now accepts a hole in a renewed subscription if it begins before the renewal and holds nothing that either was owed. An application that checks numbers must allow the same, as it already must when the first subscription's messages come late.
The random model had excused such messages, and no longer does.

## A stream may pass over only what it can name

A stream that must start without its publisher's word skipped everything older than its own subscription. If a second topic of that stream had been declared unheard, an older subscription was owed some of that.
The notice for `>` covered it until the publisher came back, and then nothing did.

| Option | Result |
|---|---|
| Go back when the name comes | Not built. The open notice has by then named a later number, so it would take an `Overtaken` with no rewind |
| Skip only up to the last heartbeat that showed every name to be known, and leave the rest to the floor | Chosen. Both seeds pass, and no other test moved. The first notice can reach further back, which was already allowed |

## Notices by topic

Where delivered and skipped messages alternate, *n* skips take *n* ranges. Two million froze a Python desk for 16 s.

| Option | Notices for 20,000 alternate skips | Why not |
|---|---|---|
| Ranges, with the first spanning the excess | 4,096 | It names 15,904 delivered messages |
| Always a topic | 1 | A program that knows no `topic` would get wide ranges where it had exact ones |
| Keep each skip's topic | 1 | Four bytes a skip, and it must know the topic's deliveries too |
| Exact ranges while 4,096 will do, and otherwise a run for each topic | 1 | Chosen |

A run of a topic ends when a message of that topic is delivered, or when the stream passes messages unseen. So there are about as many runs as topics and calls. It costs a hash lookup for each message on a stream that has skips, and nothing on any other.

Skips that have left the window are still joined beyond 16. An ordinary rewind no longer reaches them. Only a subscription that a frozen clock made late can, and for that a wide notice is better than none.
