# A backup that was copied in late was served out of order

Status: fixed

**Found by:** an outside test of the operator's tools.

**How it showed.** A publisher ran on a new disk, and the backup was then copied in. A desk got the values 4, 2 and 3, and was `Current` at 3.

**Cause.** Epochs were taken in the order of their files' numbers.

**Fix.** They are taken in the order of their births.

**Test.** `a_backup_that_is_copied_in_late_takes_its_place_by_time`.

**Cost.** Two folders share no chain, so their order rests on the wall clock. If that was slow when the new folder began, it is still wrong.
