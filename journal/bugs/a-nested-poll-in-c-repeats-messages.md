# A C handler that polls again gets messages twice

Status: fixed

**Found by:** an outside test of the clients, on real processes.

**How it showed.** A handler of `lineside_poll_each` that called it again got 267 of 3,000 messages twice and out of order. With eight topics the library panicked.

**Cause.** A flag said whether the handler had used the subscriber. The inner poll cleared it before each of its own handlers, so the outer poll went on with a batch whose loan had ended.

**Fix.** `Reentrant` counts uses, and a count cannot be undone. The watcher has the same guard, so its handler may now make any call too. It used to be forbidden to, and a close there freed memory that was in use.

**Test.** `a_handler_that_polls_again_gets_everything_once_and_in_order`, in `crates/lineside-c/tests/reentry.h`.

**Cost.** None was seen.
