# A finalizer or a signal's handler deadlocks a durable Python desk

Status: fixed

**Found by:** an outside test of the clients, on real processes.

**How it showed.** In Python 3.11 the desk hung for good if a handler called on it while a finalizer ran.

**Cause.** Its events were made under the handle's lock with the collector on.

**Fix.** `Handle::make` turns the collector off, and every handle makes its objects there.

**Test.** `test_a_finalizer_may_use_a_handle_that_is_being_read`.

**Cost.** None was seen.
