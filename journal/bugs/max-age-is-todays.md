# `max_age` holds for the wrong messages, and counts them wrongly

Status: fixed

**Found by:** an outside test of streams, on real processes

| How it showed | Cause | Fix |
|---|---|---|
| Messages 3 to 4 s old came under a limit of 0.5 s, from a publisher that a new list had let in, or on a topic first met after `unsubscribe` | Neither path set the limit, and an ended subscription had none | Both set it, and an ended subscription keeps its own |
| Ending a patient subscription made its backlog of 105,000 messages `TooOld` | A topic had one limit, today's | A limit holds from a stamp on |
| An application that took 1 ms for each event got only notices | The first young message was at the limit, behind the notices | Notices take in younger messages too, and wait behind other streams' messages |
| 11,000 messages were `Expired`, and counted as lost | Neither the queue's expiry nor the window's knew of `max_age` | Both choose the cause by it |
| 1,000 were named one by one, and `messages_too_old` stayed 0 | Only live subscriptions drew bouts, and a message that grew too old in a loan was not counted | Ended ones do too. A loan counts those that were handed over |

**Cost.** A slow application's notices also name messages of over half the limit. [The queue](../the-queue.md) has the options.

**Tests.** All of `scenarios/queue/ages.rs`.
