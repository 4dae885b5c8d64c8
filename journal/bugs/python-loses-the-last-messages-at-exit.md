# Python loses a program's last messages as it ends

Status: fixed

**Found by:** an outside test of the clients, on real processes.

**How it showed.** Workers of `with Pool()` lost 22 to 39 of their 40 messages, with notices. An exit handler that published got `ValueError`, and the program gave 0.

**Cause.** The pool ends its workers with SIGTERM, which [closed nothing](a-terminated-worker-closes-nothing.md). `weakref.finalize` has an exit handler of its own, which ran before any that had been registered earlier.

**Fix.** In a worker that has a publisher and no handler for SIGTERM, a native thread takes the signal (`termination.rs`). It stops the program by keeping the interpreter's lock, closes the publishers for up to 2 s, and lets the signal end the process. At exit, publishers close when the exit handlers are released, which is after all have run.

**Options.** A handler in Python never runs in a worker that is stuck in an extension, so `terminate()` would hang. A close of full length would make it take 10 s.

**Tests.** `test_a_worker_that_its_pool_terminates_closes_its_publisher` and `test_an_exit_handler_may_publish_whenever_it_was_registered` failed without the fix. `test_sigterm_still_ends_a_worker_with_a_publisher_and_a_child_of_that_worker` guards what it could break.

**Cost.** Such a worker takes up to 2.1 s to end, and has a thread that wakes 100 times a second. A desk that is cut off for those 2 s still loses its last messages, with a notice.
