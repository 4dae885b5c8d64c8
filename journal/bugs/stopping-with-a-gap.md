# `record` and `sub` give 0 when they stop with a gap that they know of

Status: fixed

**How it showed.** Message 2 was lost, 3 was held behind it, and the publisher was killed. Stopped within the window, the recorder said `0 loss notices` and gave 0. So did `sub`, and `replay` of that file, or of one that a kill had cut short.

**Cause.** They counted only loss notices, which come after a window. A recording did not say how it ended.

**Fix.** After Ctrl-C or a timeout they go on until the bus vouches that they have all that was published before. If it does not within 2 s, they say so and give 3 (`stopping.rs`). A recording ends with a line that says which, and is synced to disk. `replay` gives 3 if that line says `behind`, or is missing.

**Test.** `record_does_not_end_well_with_a_gap_that_it_knows_of`, its twin for `sub`, and `a_recording_that_was_cut_short_does_not_replay_as_a_whole_one`.

**Cost.** Stopping takes a heartbeat longer, or 2 s if a publisher is dead. Older recordings have no last line, and so count as cut short.

**Attacked by someone else:** with a blocked reader, with publishers that had closed, and with state. `sub` was right each time, and `record` [was not](record-stops-without-its-state.md).
