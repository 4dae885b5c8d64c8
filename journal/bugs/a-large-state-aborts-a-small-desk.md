# A large state aborts a desk that has little memory

Status: fixed

**Found by** reading the code that fits other sizes to a process's memory.

**How it showed.** Under `ulimit -d` of 64 MiB, `lineside watch` of a state of 60 MB died with "memory allocation of 100000 bytes failed".

**Cause.** The cap on a watcher's keys was 1 GiB, whatever the process could use, and each watcher had its own.

**Fix.** A process's watchers share a tenth of its lowest limit. Of `ulimit -v`, up to 192 MiB is first set aside for its threads' arenas. Keys can be held three times over, in the replica, in a join and as updates, and its subscribers may take a quarter.
What does not fit is out of date, and the log names the limit. Watchers take from the share as they need it, since equal parts would waste most of it beside a small one.

**Tried.** An eighth of the whole limit. Under limits of 256 MiB, a state that just fitted still aborted `watch --latest`: with `ulimit -v` at any size of value, and with `ulimit -d` at values of one byte.

**Cost.** A state of over a tenth of the limit is refused, though up to about a third could once be fetched.

**Open.** Under `ulimit -v` of 256 MiB, `watch --latest` of 64,000 tiny values still aborted. Probably its thread got no arena, so that glibc mapped a page for each value. Under 1 GiB, 830,000 fitted.

**Test.** `a_state_that_is_too_large_for_a_desks_memory_is_named_and_does_not_abort_it`.
