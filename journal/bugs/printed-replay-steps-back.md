# A printed replay can end on a key's old value

Status: fixed

**Found by:** a tester who attacked [an earlier fix](record-drops-a-lifes-first-changes.md), on real processes.

**How it showed.** After a cut over a restart it stepped back in 11 runs of 13, and ended on an old value in 6. That fix caused it.

**Cause.** `early` lines may be recorded after later changes, and were printed like those.

**Fix.** They are printed as notices, with their numbers.

**Test.** `a_printed_replay_does_not_end_on_one_that_was_recorded_late`.

**Cost.** None.

**Attacked by someone else:** On real processes, four recordings of a cut over a close or a crash, with 50 to 79 `early` lines, never stepped back and ended on the last value.
