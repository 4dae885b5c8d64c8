# A large state aborts a desk that has little memory

Status: fixed

**Found by** reading the code that fits other sizes to a process's memory.

**How it showed.** Under `ulimit -d` of 64 MiB, `lineside watch` of a state of 60 MB died with "memory allocation of 100000 bytes failed".

**Cause.** The cap on a watcher's keys was 1 GiB, whatever the process could use, and each watcher had its own.

**Fix.** A process's watchers share an eighth of its lowest limit. Keys can be held three times over, in the replica, in a join and as updates, and its subscribers may take a quarter.
What does not fit is out of date, and the log names the limit. Watchers take from the share as they need it, since equal parts would waste most of it beside a small one.

**Cost.** A state of over an eighth of the limit is refused, though up to about a third could once be fetched.

**Test.** `a_state_that_is_too_large_for_a_desks_memory_is_named_and_does_not_abort_it`.
