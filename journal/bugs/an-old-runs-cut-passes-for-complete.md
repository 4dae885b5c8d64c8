# An old run's cut passes for complete once a new recorder has gone on in its folder

Status: fixed

**Found by:** an outside test of the fixes to archives.

**How it showed.** A run of 51845137 ended with `cut_off`, and its replay gave 3. After a new run in the same folder, the same replay gave 0 and lacked a message.

**Cause.** The judge took the release and `behind_after` from the header of the archive's last segment.

**Fix.** It takes them from each segment that it reads.

**Test.** `a_run_of_an_earlier_release_is_judged_as_such_after_a_later_one_has_gone_on`.

**Cost.** None.
