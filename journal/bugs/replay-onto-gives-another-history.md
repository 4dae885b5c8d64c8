# `replay --onto` gave desks another history than the recorder's

Status: partly fixed

Found by two outside tests of the operator's tools, on real processes.

| How it showed | Cause |
|---|---|
| `--from` after a retirement gave no state | What a life had to load was taken from the whole file, and the skipped lines never counted |
| A topic retired while loading stayed live | Only the watcher's line retired state, and it had none |
| A quiet topic showed no crash; a loading publisher declared nothing, so part of the state was complete | Topics were declared at their first message |
| A stale spell brought retired topics back; a name reused on a shared stream, or for state, stopped the replay | One kind and stream was kept for each name, for all time |
| A feed that retired a topic got a twin; a restarted feed ended at its last change | Members' lines and the feed's were confused |
| A publisher that outlived a cut was killed | Any open notice was taken for a crash |
| Stale for good after a retirement in a cut, a feed's restart with fewer topics, or a member's late notice | Doubts were cleared only by a load |
| A publisher that restarted with no topics kept its keys | No line names such a life |
| A disputed value was live | `member_differs` was only passed on as a notice |
| A fast replay ran out of topics, or crashed a publisher with messages unsent | It did not wait for room, nor for the link |
| A growing file had a publisher that was never complete | It was read twice, to two lengths |
| A quiet recording ended at its last change | The time of the end was not waited for |

**Fix.** It was written again from one property: [restaging.md](../restaging.md) has the design, the options and the cost.

**Tests.** `crates/lineside-cli/src/restaging/tests/`: random histories and single scenes under a fake clock. They need the new seam, so what was seen to fail before is the outside tests' scripts, `onto-*`.
`tests/operators/recordings.rs` is unchanged, and passes.
