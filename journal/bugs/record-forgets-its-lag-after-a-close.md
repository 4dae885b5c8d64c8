# `record` lacks thousands of changes, and gives 0, once some publisher of state has closed

Status: fixed

**Found by:** a tester of the operator's tools, on real processes.

**How it showed.** A recorder at 5% loss was stopped as a cut of 2 s ended. In 12 runs of 44 its file lacked the last 3,300 to 17,100 changes of a publisher that was still running, and ended with `"behind":false`.

**Cause.** A watch that waited only for closed publishers was given no lag at all, so the lag of every other stream was dropped too.

**Fix.** Such a watch counts as complete, and keeps its lag.

**Test.** `record_does_not_end_well_without_a_change_made_after_another_publisher_has_closed`. `a_recording_in_which_a_publisher_of_state_closed_ends_well` guards the other side. The tester's case then lacked nothing in 30 runs.

**Cost.** None.

**Attacked by someone else:** a publisher of a small and a large topic that closes around the recorder's Ctrl-C, on real processes. A close before it held. After one just behind it, the file lacked all 50,000 keys of the large topic and the exit code was 0 (5 of 5), since one stream in step counts for the whole life.
