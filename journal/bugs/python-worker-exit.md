# In Python, a publisher in a `multiprocessing` worker is not closed at exit

Status: fixed

**How it showed.** A worker published one message and ended with code 0. The desk got no message, no epoch and no notice.

**Cause.** Workers end by `os._exit`, which skips `weakref.finalize`.

**Fix.** One of the worker's own finalizers closes its publishers, once its other threads have ended (`_exit.py`).

**Test.** `test_a_publisher_that_is_opened_in_a_worker_is_closed_at_its_exit`.

**Attacked by someone else:** with three workers at the default close, a fork during a close, and Ctrl-C at exit. Nothing was lost, but publishers [closed one after another](a-close-holds-up-the-program.md).
