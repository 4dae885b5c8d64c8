# An archive outgrows its size limit while the disk is busy

Status: fixed

**Found by:** `make test`, on a busy machine, before any release had it.

**How it showed.** An archive with a limit of 1 MiB had 2.5 MB when its recorder stopped.

**Cause.** So that a recorder with many old segments would record at once, deletion had been limited to 50 ms for each batch of writes. A batch could add more segments than that time removed.

**Fix.** Each new segment is followed by a sweep that deletes at least as much as was added. The time limit covers only what is left over from earlier runs.

**Test.** `a_sweep_with_no_time_still_deletes_as_much_as_has_been_added`, and `an_archive_keeps_to_its_age_and_its_size_and_to_its_own_topics`, which found it.

**Cost.** None was seen.
