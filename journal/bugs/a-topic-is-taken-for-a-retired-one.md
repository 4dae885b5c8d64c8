# A topic of state is taken for the retired one whose name or stream it has

Status: fixed

**Found by** an outside test of the core, on real processes with default settings.

| How it showed | Cause | Fix |
|---|---|---|
| A topic was retired and declared again while desks waited for its snapshot. `get` printed one key of 21 and gave 0, and a watcher was in step on that | An offer named only the stream, which both topics have. The new topic's empty snapshot outran the catalog | An offer names its topic |
| A watcher that had followed a twin stayed out of step for good | It missed the retirement. The name's next topic had the same epoch and lower numbers, which passed for a step backwards | A stream knows which topic its keys are of, and is removed if that has ended |
| After a watch was renewed within a cut, a topic stayed stale until it had had as many changes as the last topic on its stream | A number on the wire was compared with one as applications count | Both count from the stream's start |

**Cost.** One to five bytes for each snapshot that is offered.

**Tests.** Those of `scenes/reused_names.rs` in lineside-state.
