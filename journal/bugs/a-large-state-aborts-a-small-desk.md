# A large state aborts a desk that has little memory

Status: fixed

**Found by** reading the code that fits other sizes to a process's memory.

**How it showed.** Under `ulimit -d` of 64 MiB, `lineside watch` of a state of 60 MB died with "memory allocation of 100000 bytes failed".

**Cause.** The cap on a watcher's keys was 1 GiB, whatever the process could use, and each watcher had its own.

**Fix.** A process's watchers share a tenth of its lowest limit. Keys can be held three times over, in the replica, in a join and as updates, and its subscribers may take a quarter.
What does not fit is out of date, and the log names the limit. Watchers take from the share as they need it, since equal parts would waste most of it beside a small one.

**Tried.** An eighth of the whole limit. Under limits of 256 MiB, a state that just fitted still aborted `watch --latest`: with `ulimit -v` at any size of value, and with `ulimit -d` at values of one byte.

**Cost.** A state of over a tenth of the limit is refused, though up to about a third could once be fetched.

**A second cause.** Under `ulimit -v` of 256 MiB, `watch --latest` of 60,000 tiny values still aborted. Its thread got no arena, so glibc mapped a page for each value. Setting 192 MiB aside for arenas did not help.
So a process with under 1 GiB of addresses to spare tells glibc to make no more arenas, before it starts a thread. That holds for the application's later threads too, which may then wait for each other's allocations.

**Test.** `a_state_that_is_too_large_for_a_desks_memory_is_named_and_does_not_abort_it` and `a_map_of_many_tiny_values_fits_under_a_tight_limit_on_addresses`.
