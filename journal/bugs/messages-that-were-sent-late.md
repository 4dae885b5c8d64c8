# Messages that were sent late are skipped, given up, or hold up a successor

Status: fixed

**Found by:** an outside test of streams, on real processes, with a burst that took 20 s to pass `max_rate`

| How it showed | Cause | Fix |
|---|---|---|
| A rewind of 60 s got none of 3,200 messages that were in the window or unsent, and no notice | The publisher stopped a rewind a window's length ago. A desk did the same for retired topics | It stops at the window's edge. The desk allows for the lateness that heartbeats tell of |
| Each cut of 1 s lost about ten messages whose window had hardly begun | In a silence, a desk gave up what was published a window ago | It adds the longest wait that heartbeats have told of in the last window |
| A new desk got nothing for 17 s, and lost its first messages | It believed a close only once the publisher had sent everything, so that kept its turn | It believes it at once |
| A cut of 0.5 s lost 500 messages of a successor that waited for 18 s | Nothing was fetched from a living epoch before its turn | Its holes are fetched once it has waited for a second |

**Options.** The last heartbeat's lateness alone would miss a backlog that was paid a few seconds ago, and has not yet reached the window's edge. A bound on the successor's wait would have to give up accepted messages, or mix two epochs. So a desk that is owed the backlog still waits for it, and is told `Behind`.

**Cost.** After a publisher has been late, a notice in a silence is later by as much.

**Tests.** All of `scenarios/late_sends.rs`.
