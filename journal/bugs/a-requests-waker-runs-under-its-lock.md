# A request's waker deadlocks if it starts another call

Status: fixed

**Found by:** a reading of the code.

**How it showed.** Only in the test that was written for it.

**Cause.** Wakers were woken under the caller's lock.

**Fix.** They are gathered, and woken once both locks are free.

**Test.** `a_waker_may_start_another_call`.

**Cost.** None was seen.
