# In Python 3.11, a finalizer that uses a watcher hangs the program

Status: fixed

**How it showed.** A widget with `weakref.finalize(self, watcher.unwatch, id)` hung within seconds.

**Cause.** A poll makes its objects under the handle's lock, and in 3.11 any allocation may collect, and so run finalizers.

**Fix.** The collector is off while a batch is made (`queue.rs`), for subscribers too.

**Test.** `test_a_finalizer_may_use_a_watcher_that_is_being_polled`.
