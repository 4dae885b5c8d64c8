# A step back of the clock costs an epoch that is on disk

Status: partly fixed

**Found by** an outside test of the fixes to histories. It was never released.

**How it showed.** The epoch that a desk last read had been deleted, and the clock was set back 5 s at a later restart. The desk gave up the 9,000 stored messages of the epoch between, with a notice.

**Cause.** An epoch that the folder lacked was taken to have run from another folder.

**Fix.** A life that names the desk's latest epoch as the one before it is in order, as are all after it. If nothing names it, the fault remains, and is in the known issues.

**Test.** `an_epoch_that_follows_a_deleted_one_is_read_although_the_clock_was_set_back`.

**Cost.** None known.
