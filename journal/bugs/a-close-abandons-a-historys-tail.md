# A close could abandon a history's tail, and a finished run was not saved

Status: fixed

**Found by:** a design review, and an outside test of histories.

**How it showed.** With its address gone, a close returned without waiting for the disk. The last write was tried once, and `drop` discarded its error. Members that had finished and synced, and were then killed, left a run that ended in a `Loss`.

**Cause.** An early return came before the wait. A member's `finish` was written only by its close.

**Fix.** Every path waits for the history, tries again for 5 s, and logs a failure. `finish` is written at once, and `sync_history` waits for it.

**Test.** `a_close_reports_the_historys_failure_even_if_the_address_has_gone` and `a_finished_run_is_final_though_its_member_never_closes`.

**Cost.** A close on a full disk takes at least 5 s. Each finished run takes one more segment.
