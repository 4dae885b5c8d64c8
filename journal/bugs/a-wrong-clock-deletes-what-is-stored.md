# One wrong reading of the wall clock deleted an archive, an audit log or a history

Status: fixed

**Found by:** a design review, and outside tests of the operator's tools.

**How it showed.** With the clock 30 days ahead for one second, every finished segment of an archive and of an audit log was deleted. Later events were filed 30 days ahead, and the recorder refused its own folder.
A history was emptied if its publisher started with such a clock. A desk that started with a slow clock logged nothing, and left no mark.

**Cause.** Age was the wall clock's time less the segment's. An archive's clock followed any step forward and none back, and a folder's times had to rise.

**Fix.** Age is counted in running time, by `lineside_history::retention` for all three. A run's times count from its own start, and nothing is refused for them. See [the decision](../evidence-for-replays.md).

**Test.** `a_wrong_clock_at_a_start_deletes_nothing_early`, `age_adds_up_over_runs` and `a_wrong_clock_deletes_nothing_and_keeps_no_recorder_out`.

**Cost.** Data outlasts its age limit by the time for which its writer was off: a desk that runs eight hours a day keeps 21 days for an `audit_keep` of 7. The size limit still holds.
