# A Python worker whose late thread joins the others hangs, and one that it forks closes nothing

Status: fixed

**Found by:** a tester of the fixes, on real processes.

**How it showed.** A thread outlived its worker's target, and joined all other threads. The worker never ended, in 12 runs of 12. A worker forked from such a thread lost its message in 6 of 6, three times with no notice.

**Cause.** The thread that closes publishers waits for all others, so none may wait for it. And a worker forked so late runs no finalizers. The mend for a late import had made the first more common.

**Fix.** Joining that thread returns at once, and it is started in such a worker too.

**Test.** `test_so_it_is_if_a_thread_that_outlives_the_work`.

**Cost.** A program that waits until it has no other thread at all still hangs, and now so does a worker that was forked late. `test_such_a_thread_can_wait_until_it_is_the_last` is expected to fail.

**Attacked by someone else:** On real processes, 14 kinds of worker under each of three ways of starting all ended, and their messages and closes came; four of those kinds hung before. **The cost has grown:** a worker that is forked from a late thread, and whose main thread waits until it is alone, now hangs (3 runs of 3, and none before). A late thread that joins each other one for as long as `is_alive()` hangs as it did before (3 of 3).

**Mended** by [closing without a thread](../host-limits.md#closing-a-python-workers-publishers). The tests are now `test_a_worker_closes_the_publisher_of_a_late_thread` and `test_a_thread_that_outlives_its_workers_target_can_wait_until_it_is_the_last`, and both pass.
