# A key file that hung once is never read again

Status: fixed

**Found by** an outside test of the operator's tools.

**How it showed.** For 3 s a named pipe stood in the key file's place. The desk warned, and then missed a rotation and was deaf for good. A retired key would have stayed good there. `publishers_file` had the same reader.

**Cause.** One thread read the file, and a read that never returns cannot be cancelled.

**Fix.** After 4 s with no reading, `Rereader::tend` starts another thread and ignores whatever the old one may yet read. The list's last good version is kept by its owner and not by the thread, so a new thread cannot bring back an older one.
A fixed cap on threads was rejected: a hang longer than the cap would again be for good. Instead each thread gets a quarter of the hang so far, which leaves about 30 threads after an hour and 45 after a day. They end when their reads do.

**Test.** `a_file_is_read_again_after_a_read_that_hangs_and_the_late_outcome_is_ignored`.

**Cost.** Those threads. The list is parsed at each reading, on the reader's thread.
