# Of two jobs of one name that barely overlap, the second is named and not delivered

Status: fixed

**How it showed.** On the fake clock, with 60 ms each way, a short job began and closed just before the one before it closed. Its messages were named as lost, though it lingered and answered.

**Cause.** The overlap was too short to prove them twins, so they took turns by when they were last open. That put the younger first, and the elder had already been told.

**Fix.** A life never goes before one that has been told and was certainly born earlier.

**Test.** `jobs_of_one_name_that_overlap_by_less_than_the_delay_are_both_delivered`.

**Attacked by someone else:** On real processes with no added delay, 15 pairs of jobs overlapped by up to about 40 ms. Three desks, which slept 0, 100 and 400 ms between polls, had every message and no loss notice.
