# A forked child inherits its parent's locks and counts

Status: fixed

**Found by:** an outside test of the clients, by reading. The tests below confirmed it.

**How it showed.** A child that was forked while another thread wrote a warning hung at its own first warning, in C and in Python. And a child's subscribers shared `held_bytes` with the parent's, which it does not have, so under a memory limit they could be left with 1 MiB for good.

**Cause.** The lock of Rust's standard error, the lock around C's handler and the pool of `held_bytes` are statics.

**Fix.** `PerProcess` is a static that begins afresh in a child. Warnings go to standard error without Rust's lock.

**Tests.** `a_child_that_is_forked_during_a_warning_gets_its_own` in C, `test_a_child_that_is_forked_while_a_warning_is_written_can_open_its_own_handles` and `the_child_of_a_fork_does_not_share_with_its_parents_subscribers`. All failed without the fix.

**A wrong guess.** `dlclose` was expected to crash a log thread that outlives its handle. With such a thread held in a handler it did not, probably because glibc keeps a library while a thread has its thread-local destructors. Nothing was changed for that.

**Cost.** None.
