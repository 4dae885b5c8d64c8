# `wait_until_complete` waits for ever if another thread ends the watch

Status: fixed

**How it showed.** It was found by reading. `lineside_map_status` with no timeout hung too.

**Cause.** A watch that did not exist was taken for one that was not complete yet.

**Fix.** The wait ends with false, and C then says that there is no such watch.

**Test.** `a_wait_for_a_watch_ends_when_another_thread_ends_the_watch`.

**Attacked by someone else:** Four threads waited while the watch was ended and another begun at once, at 20 timings. Every wait ended with false.
