# A forked worker crashes on its own handles

Status: fixed

**Found by:** an outside test of the clients, on real processes.

**How it showed.** A Python parent with threads that waited for a handle forked workers, which opened their own. Of 36, about 17 hung and up to 7 died of SIGSEGV.

**Cause.** `parking_lot` keeps all waiting threads in one table of the process. The child's listed the parent's threads, whose stacks were used again, and it walked them when it grew.

**Fix.** The library and the Python module use the standard library's locks, whose waiters are in the kernel. Three locks relied on being fair, so `sync::Mutex` puts a turnstile before the lock.

**Test.** `test_the_child_of_a_parent_with_waiting_threads_may_share_its_own_handles_among_more`, which failed without the fix.

**Cost.** Two more atomic operations for each of those locks, none of which is taken for each message.
