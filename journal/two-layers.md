# Promises on streams, speed on lanes

**The problem.** Repair wants packet numbers, and applications want message numbers. Topics must be able to change
groups, desks must be able to catch up by another path, and parity must be able to fail, all without a gap or a duplicate.

## Options

These were weighed on paper. Only the last was built.

| Design | Why not |
|---|---|
| One sequence of packets for each group, as in PGM | A notice could name only packets. A lost packet holds up every topic of its group. Catch-up resends whole packets, wanted or not. A topic cannot move. |
| Both numberings, with the lane responsible for delivery | A move needs a hand-over point that every desk must learn, even one that is cut off. The window must keep packets as well as messages, twice if a stream is on two lanes. |
| **Both numberings, with the stream responsible and the lane best-effort** | Costs about 6 bytes a message, and a second repair path. |

With the last, a record names its own stream and number, and a stream's cursor moves only by delivery or by a notice.
Anything that a lane fails to bring is a hole, and holes are fetched from the window.

## What it bought

Parity, trunks, moving maps and shared catch-up were all added after the `baseline` tag, and none of them needed a change
in how a cursor moves. They brought bugs of their own, and the ones in lanes all showed as *delay*:

- a lane opened by a move had no listeners for 50 ms;
- a desk stopped mending a lane at the moment it chose another, before that one was flowing;
- a NAK that also named a packet long gone was refused whole, which gave `low-rate.toml` a freeze of 47 ms instead of 6.

Each was hidden by a fetch, and was found by looking at the freeze and at `fetches_sent`, which should be near zero when
every desk is healthy. That is the price of a safety net: a test that checks only the promises passes with broken lanes.
The scenario tests therefore also assert that no fetch was needed.

The bugs that did lose messages were all in the fetch path itself. See [catch-up](catch-up.md).
