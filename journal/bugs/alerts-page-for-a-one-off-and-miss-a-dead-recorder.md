# The alerts paged for a `pub` by hand, and missed a dead recorder

Status: fixed

**Found by:** an outside test of a working shift.

**How it showed.** `PublisherGone` fired for an hour for HOST-PID, a name that cannot come back. A recorder that ended on a full disk raised nothing.

**Cause.** No series told either from other processes.

**Fix.** `stat` labels default names `one_off`. The recorder of an archive sets the gauge `archiving`, and `RecorderGone` fires while a host has fewer than it had within a day.

**Test.** `metrics_mark_a_one_off_publisher_and_the_recorder_of_an_archive`, and the cases for both in `alerts-test.yml`.

**Cost.** A recorder that is retired on purpose has to be silenced for a day.
