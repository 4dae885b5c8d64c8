# A rewind puts off the open notice that an older subscription is owed

Status: fixed

**Found by:** an outside test of the core, on real processes.

**How it showed.** A rewind on another topic of a shared stream, 8 s after a crash, put the stream's open notice off from 10.4 s to 18.6 s.

**Cause.** The whole stream's notice waited until its latest rewind was a window old.

**Fix.** Only the rewind's own notice waits.

**Test.** `a_rewind_does_not_put_off_the_open_notice_of_an_older_subscription`.

**Cost.** None.
