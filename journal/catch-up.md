> Superseded by [one recovery design](one-recovery.md): fetches now carry a lease and an echo, and shadows took the place of the catch-up group.

# Catch-up is pulled, and shared only when it must be

**The problem.** A desk paused for 5 s is owed 500 MB. Multicast, that is a storm for 999 others. By unicast, a rack of 40
back from a cut needs several cores of one publisher. And a desk behind a slow port is made worse by anything it is sent.

## The design

**A desk that is far behind leaves the live lanes.** Holding live messages until the hole is filled would take a gigabyte,
and receiving them only to drop them takes the core that catching up needs. Off the lanes it stops NAKing, its port carries
only what it asked for, and it finds its own pace from what arrives. A paused desk, a slow application and a hopeless port
are all this one case. The hopeless port gets messages in order as fast as it can take them, and notices for those that
leave the window first.

**Desks that want the same messages get them together,** on a group that only they join. Nobody organises it. The publisher
serves the oldest want first, so when its budget is short those in front wait, and those behind reach them.

## What was measured

All simulated at the full message rate, one run each. The time is from the end of the fault until the last desk is current.

| Change | Case | Before | After |
|---|---|---|---|
| Count a shared packet only for desks that are near it (3c404cd) | A rack's uplink at 2 Gbit/s for 2 s | 7.9 s (344 desks) | 2.3 s (41 desks) |
| One convoy at a time | The same, 41 desks | 2.3 s, 1.6 million socket overflows | 2.2 s, 95,000 |
| Hold a party back only if trouble is widespread (9f0be70) | The same, 41 desks, two different seeds | 3.8 s | 2.2 s, measured before the limit existed |
| Ask all to share when unicast would be too slow (da6a233) | A rack cut off for 3 s, 42 desks | 4.4 s | 1.9 s |

Unicast alone was built, and is what the `baseline` tag has, but it was not timed on a rack by itself.

## What went wrong

**Laggards paid for the leaders.** A shared packet was struck from the wants of every member that would ever need it, and
charged to its credit. Desks seconds behind spent their pace on messages they could not use, filled their holds, and then
dropped the ones they could: 62 million records in one run. We had reasoned that one convoy would form by itself. It does,
but only if a packet counts for those who are ready for it.

**Pacing assumed a punctual thread.** The burst allowance was 0.2 ms, which is exact in the simulator. A real thread under
load wakes less often than that, and loses the difference. It is now 2 ms.

**A burst looked like a backlog.** Heartbeats come on another socket, and can announce messages that are still queued. A
desk must now be behind for 70 ms before it leaves the lanes.

**The simulator's publishers were too well connected.** On real machines a crowd fell behind together and swamped a shared
path. See [the collapse](catch-up-collapse.md). Its cure, applied to every party, made a rack slower than its target at full
size: 13.0 s after a cut of 9, and 10.0 s after 6 s of congestion.

**A narrow interest is cheap to serve singly.** It is, for an average publisher. But 40 desks that each want an eighth of a
busy one need five times its feed just to stand still, and that one publisher set the time for the whole rack. It now
adds up what its struggling listeners want, and asks them all to share when it could not go 2.4 times as fast as the feed.

**Only a subscriber's pause matters.** A publisher that was stopped for 2 s sent its backlog at full speed, and other
publishers' messages were up to 463 ms late at healthy desks (a twenty-fifth of the desks). A backlog now goes at 2.5 times
the usual rate, and after a stop of 1.5 s the freeze was 5.7 ms.

## Left

A rack away for 9 s, a mass start, and trouble that reaches every desk at once all failed with this design as it first stood. See
[the pace](pace.md) and [the rerun](rerun.md).

- **Overload does not heal while it lasts.** Messages must come in order and a notice must wait for the window, so a desk or a
  publisher without the CPU to beat the live rate slides to the window's edge and stays there.
