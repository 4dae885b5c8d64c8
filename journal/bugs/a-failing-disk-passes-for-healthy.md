# A history or an audit log that failed showed in no counter

Status: fixed

**Found by:** a design review, a trial by a new user, and a replay of other systems' bug reports.

**How it showed.** On a full disk each logged one warning, and no series or alert showed it. By the code, a file that could not be deleted limited a history to 8 MB a second. A folder that was shared by group kept its publisher from starting.

**Cause.** There were no such counters. A failed deletion counted as a failed write. Only a folder's owner may give it a time.

**Fix.** Both count their failures, and show for how long they have been held up. A file that cannot be deleted is logged and tried again later. The folder is given the present time, which needs only the right to write.

**Test.** `a_full_disk_holds_nothing_up_and_fails_the_close`, `a_log_that_cannot_be_written_shows_in_the_counters` and `a_file_that_cannot_be_deleted_holds_up_neither_writes_nor_later_deletions`. The shared folder has no test, since that needs a second user.

**Cost.** An audit log's hung disk shows only once 256 blocks wait for it, which takes up to 51 s.
