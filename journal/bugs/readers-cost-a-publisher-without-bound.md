# Readers aborted a publisher, or gave up a history that was only slow

Status: fixed

**Found by:** outside tests of histories, and a replay of other systems' bug reports.

**How it showed.** 60 slow desks aborted a publisher under `ulimit -v`, and 128 used up the descriptors of a program with six histories. With no fault, 78 to 93 of 100 desks gave up a sound history. One reader of a hung disk shut out desks whose backlog was in memory.

**Cause.** Each reader had a thread and a file. The wait for a core was no queue and sent nothing, and a reader kept its core while it waited for the disk.

**Fix.** One queue for the process, with a budget and signs of life. See [the decision](../one-queue-for-readers.md).

**Test.** `readers_that_take_nothing_hold_no_thread_and_give_way_when_places_or_memory_run_out` and `a_hung_disk_holds_up_only_its_readers_and_they_get_signs_of_life`, and `a_disk_that_stays_hung_ends_its_readers_and_is_not_said_to_be_back`.

**Cost.** A desk that needs a hung disk now stays `Behind` for about 42 s before it gives that part up, and not 10 s.
