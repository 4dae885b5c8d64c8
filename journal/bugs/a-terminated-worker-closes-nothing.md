# In Python, a forgotten publisher is not closed if its worker is terminated, or imports the library late

Status: fixed, [after first being closed as a limit](python-loses-the-last-messages-at-exit.md)

**Found by:** a tester of the clients, on real processes.

**How it showed.** Workers published one message each, and did not close. Under `with Pool()`, 7 of 12 were lost, with notices. From a thread that first imported `lineside` after the worker's target had returned, all 12 were, and 2 had no notice.

**Cause.** `with Pool()` ends its workers with SIGTERM. The late import registered its finalizer after the worker had run them.

**Fix.** A late import starts the thread that closes, as the finalizer would have (`_exit.py`).

**Left.** A process that SIGTERM ends runs nothing. The library would have to take the signal from the application, and hold up `terminate()` for as long as a close lingers. That was not tried. To desks it is a crash, as the Python README now says.

**Test.** `test_a_publisher_that_is_opened_in_a_worker_is_closed_at_its_exit`, with a late import. `test_so_is_one_in_a_worker_that_its_pool_terminates` is expected to fail.

**Cost.** None.

**Attacked by someone else:** On real processes with Python 3.11, 36 workers of 36 that imported the library late delivered their message and closed. They were started by fork, spawn and forkserver, with nested threads and nested workers, and none hung.

A second attack found that the fix can hang a worker: if the thread that imports late then joins the other threads, it and `lineside-close` wait for each other, even with the publisher closed (12 of 12 real workers; none before the fix). The same join after an early import hung before too (3 of 3). And if a worker has imported the library, a process forked from a thread that outlives its target still closes nothing: 6 messages of 6 were lost, 3 with no notice, and all were before the fix too.

**Closed as a limit.** A process that a signal ends runs nothing, so it is a crash, and the fifth promise allows for those. The expected failure is replaced by a test of the most that is possible, `test_a_worker_that_its_pool_terminates_is_reported_as_a_crash`.

**The argument and the new test, checked by someone who wrote neither.** **This is a choice, and not an impossibility.** SIGTERM can be caught, and a library that caught it could pass the old test. It would take the signal from the application, and make `terminate()` wait for a window. The choice not to is reasonable, and the promises allow a crash its loss.
The cost is high in one idiom. Of 40 real workers under `with Pool()` whose only job published once and returned, no message arrived: 38 had a notice, and 2 had none (one run, on busy cores).
The new test waits for the message before it terminates the worker, so it shows that a crash is told, and not that loss. The limit was only in the Python README, and is now under the third promise.

**Two workers that the fix missed,** found by an outside test of the clients. A worker's own worker inherited the first handler, which ended it before the second could run. There is one handler, and each process starts its own thread for it.
A spawned worker that opens a publisher at import does not know its parent yet. `test_sigterm_closes_the_publisher_of_a_workers_worker_…` shows both.
