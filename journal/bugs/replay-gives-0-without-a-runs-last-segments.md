# `replay` gave 0 for a run whose last segments were gone

Status: fixed, except for a backup that was taken while the recorder ran

**Found by:** the random test of periods, in 2 of 5,000 recordings that each lost a segment.

**Cause.** A run's last segment has the doubts that were found late. Without it the run passed for one that had crashed sooner, and had no such doubts.

**Fix.** A run with no last line has lost its end if the next number is missing or damaged, or if its last segment is sealed and nothing follows. Every period of such a run then gives 3.
A recorder that fails now leaves its last segment unsealed, as a crash does.

**Test.** `a_run_that_has_lost_its_last_segment_vouches_for_no_period`. The random test now deletes any segment, where it had spared each run's last.

**Cost.** Periods that were sound give 3 too, since nothing is left to show which they were.
