# `replay --until` of a live pipe never ends

Status: fixed

**Found by:** an outside test of the fixes to archives.

**How it showed.** `tail -f` of a running recorder's file was piped to `replay --until 1s`, which printed nothing and never ended.

**Cause.** A replay reads the rest of its input for doubts that reach back, and this input has no end.

**Fix.** Past its period, it stops at the first line that was written after the replay began. It then has the evidence that the file would have given. To stop at the period's end would have let exit code 0 ignore later doubts.

**Test.** `a_pipe_is_read_past_the_period_only_until_it_has_caught_up_with_the_present`.

**Cost.** It relies on the two wall clocks, and waits while the bus is quiet. Both are in the known issues.
