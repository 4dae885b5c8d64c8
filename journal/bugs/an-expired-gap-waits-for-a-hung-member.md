# An expired gap waits another window for a hung member

Status: fixed

**Found by:** an outside test of members and keyed state.

**How it showed.** After a cut of 12 s a desk got nothing for 10 s more.

**Cause.** The wait for a member that may yet fill a gap ran from the desk's return.

**Fix.** What has left one member's window waits only for members that have read it, or are advancing.

**Test.** `a_gap_that_has_expired_does_not_wait_for_a_hung_member`.

**Cost.** A hung member that resumes just then could have saved those messages.
