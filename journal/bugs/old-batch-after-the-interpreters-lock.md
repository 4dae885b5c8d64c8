# A Python loop gets a whole old batch before `Behind`, after waiting for the interpreter's lock

Status: fixed

**Found by:** a tester of the client libraries, on real processes.

**How it showed.** After each stall of 0.5 to 1 s, 44 to 133 messages came before `Behind`. Their ages were true.

**Cause.** The batch's time was taken when the call had the lock back, so the batch counted as new.

**Fix.** It is taken before the call, in Java too. The library then says whether the batch is overdue.

**Test.** `test_a_loop_that_has_waited_for_the_lock_is_told_before_its_second_message`. Real: one message before each `Behind`. Java's change has no test of its own.

**Cost.** None.

**Attacked by someone else:** real Python subscribers and watchers. With stalls 2.5 s apart, one old message came before each notice. With stalls 0.3 s apart, 4 to 33 came, which is the cost of [excusing a late start](a-late-start-gets-one-event.md). Java's change was not tried with a collector's pause.
