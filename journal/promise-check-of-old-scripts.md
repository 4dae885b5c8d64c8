# The old reproductions, on wire format 10

## The question

The redesigns of members and of the control plane had landed, and most reproductions of earlier bugs had not been run since. Had any come back?

## What ran

All 337 scripts ran once at 17fcd608, on real processes. Six ran at a time on four cores of a busy machine, so the runs say little about delays.

| Outcome | Scripts |
|---|---|
| The bus behaved | 276 |
| They used members without a run, and failed loudly as the changelog says | 43 |
| They show a bug that the known issues list | 4 |
| They demand what a later decision changed: delivery after `unsubscribe`, or exit code 0 beside a desk that lost messages | 4 |
| They lacked something here: an older build, Cargo's build folder, or a quieter machine | 9 |
| `a-feed-in-ticks-starves-a-desk-with-peers` showed its desk 3 s late | 1 |

The 43 were ported to runs and feed-wide numbers, into `outside/finds`. **Each then behaved,** in one run.
One failed at first, with 21 of its 40 messages. Its rig took any notice for `>` to name every number, so it stopped waiting too soon. The rig now goes by the notice's range, which is stricter.

## Outside scenes

Sixteen scenes ran once on the same build, on six or twelve cores of their own, while other cores were full.

**`order`, in `first-notices`, `churn-faults` and `dealt-medley`, was the bus's.** A rewind into a crashed epoch got its notice for `>` up to three times.
Three paths give that notice: the epoch's own end, a later subscription, and a witness that reports the end about a second later. None knew of the others.
The desk now remembers which epochs have had the notice since the last subscription began, and counts one that is still unread.
We weighed letting the judge accept a notice that was already waiting. That would also have hidden true repeats.

`dealt-medley` fills the one core that stands for its switch, and then never recovers. Its `recording-believed` is a notice for `>` that a rewind drew, for an epoch that had died shortly before the rewind's reach. We suspect the witness, which knows an end only to about a second, but did not trace it.

## A list of publishers, and quotes

On a large bus, a desk followed a new publisher on the proof of its quotes, and held `publishers_file` against the source of its heartbeat. Before openings, that address had always been proved by an answer.
We could have trusted the source under a key, which binds it. But the promise would then depend on two settings. A desk whose list has any address now greets every publisher, as a desk on two LANs does.
Such a bus gives up the cheap start. With 1,080 desks on many machines, the old handshake took 0.42 s.

## Deletes that came with no `OutOfDate`

Other changes shifted the random worlds of members, and seed 666 then broke `OldButCurrent`. A new list had barred the only member that had a topic. The watcher deleted its keys while the stream still counted as in step, so a slow reader showed two keys of three as live.
Our first cure called the stream stale. A scripted test then showed that a plain publisher's stream already gets `OutOfDate` there, so any stream that is removed while in step now gets that.
Two scripted tests passed or failed for other reasons, and were dropped. The seed is the only test.
