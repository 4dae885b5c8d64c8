# Exact notices, and young messages first

**Problem.** `Current` must follow within 25 ms of a topic's catching up. Take 14,000 topics of one message a second, and an application that is 1 s late. Each topic is current once its message has been read, and behind again 250 ms later, since its next message waits in the same queue. That is three events for each message. If a notice costs the application as much as a message, and it is over a third busy, it stays 1.25 s late for good. No order of notices helps while the queue is first in, first out.

## Options

| Option | Result |
|---|---|
| Pace `Current` | The desk catches up, but the promise is broken by seconds. This was the earlier design |
| Exact notices alone | The desk stays 1.25 s late, by the arithmetic above |
| One `Behind` on `>` for all topics | Not built. A screen that goes by each topic's notice would pass for live |
| Hand young messages over as notices | Not built. Bindings put notices ahead of events that they have copied, so a stream's order could break |
| Set the backlog aside, and feed it back | Not built. Expiry, `max_age`, names and lags would all need to know of a second queue |
| **Move young messages to the front of the queue** | Chosen. Every reader still sees one queue |

## The design

`promotion.rs` begins once 256 topics have been called current while the queue was behind, with at most 16 events read for each. Until the queue has caught up, a bout every 10 ms moves each young message to the front, unless an event of its topic or stream, or news of its epoch, waits before it. It stops if the backlog is a window old, so it makes nothing expire. Nothing moves during a loan, so a batch then lasts an eighth of `behind_after`, or four times the application's pause between two.

Streams need no early `Behind` either. A survey lists those that will fall due in the pause after it, and only they are looked at then.

## Results

| Case | Result |
|---|---|
| 6,000 topics, half load, a stall of 1 s, notices as dear as messages (fake clock) | `Current` at most 25 ms late, where it was 1,168 ms. The desk catches up |
| 40,000 topics and a cut of 1 s, or 10,000 and a stall (real, C, one run each) | The desk catches up, and loses nothing |
| The first case on real processes, with `sub` and two kinds of Python loop (`notices-keep-a-desk-of-quiet-topics-behind.py`) | All are current about 3 s after the stall. With paced `Current`, the Python loops stayed 0.4 to 0.7 s late (one run) |

## Wrong guesses

- **"Only messages within the limit need to move."** The queue settles exactly where a topic's next message is at the limit as its last is read. Few were caught in those 2 ms, and 9,000 of 14,000 topics were still behind after 5 s. With one and a half times the limit, all were current.
- **"The pause between two batches is what they last beyond their limit."** A batch also runs over while notices come. That made the next one longer, which brought more notices, and a real `sub --json` into a slow pipe never caught up. The pause counts from when the batch was really cut off.

## What remains

Topics of one `declare_stream` must keep their order, and a watcher's updates are not reordered. With thousands of quiet topics, such an application can stay late by about a topic's period if its notices cost as much as its messages. Its notices are true. Each case has an expected failure. For one stream no cure can keep both promises, and the desk catches up only if it is under a third busy.
