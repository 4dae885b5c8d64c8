# Python hangs at exit, and other threads wait behind a poll

Status: fixed

**Found by:** an outside test of the clients, on real processes.

**How it showed.** With a daemon thread reading, five programs of five that closed their subscriber in `__del__` never ended. Beside a reading thread, 300 calls of `freshness` took up to 6 s. And `close` raised `RuntimeError` for good once a waiting task's loop had been closed.

**Cause.** A poll held the handle's lock through each wait of 20 ms, and while it took the interpreter's lock back, which is where a daemon thread is stopped at exit. `close` woke the task before it closed anything.

**Fix.** No thread waits for the interpreter while it has the handle locked, and a poll waits on the descriptor without the lock. `close` passes over a closed loop.

**Tests.** `test_a_finalizer_at_exit_may_close_a_subscriber_that_a_daemon_thread_reads` and `test_a_subscriber_closes_after_the_loop_of_its_reader_has_closed` failed without the fix. `test_another_threads_call_does_not_wait_for_the_end_of_a_native_wait` uses a call that came with it.

**Cost.** A Python reader pays for the descriptor's timer, as one in asyncio always has.
