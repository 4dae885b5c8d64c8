# A Java watcher runs out of heap, and then skips changes

Status: fixed

**Found by:** an outside test of the clients, on real processes.

**How it showed.** With one key of 1 MB and a heap of 256 MB, a pause of 3 s ended in `OutOfMemoryError`. A program that caught it and polled on missed 180 changes, with no `OutOfDate`. A subscriber also got messages up to 19 ms over their `max_age`.

**Cause.** Up to 1,024 updates of any size were copied at once, and counted as taken before Java had them.

**Fix.** Java takes [one event or update in each call](../judging-at-hand-over.md). One for which there was no memory is kept for the next poll, in a subscriber, a watcher and `LiveMap.changes`.

**Tests.** The scenes `a_reader_that_pauses_gets_its_whole_backlog_of_large_items` and `a_java_program_that_polls_on_after_running_out_of_heap_skips_nothing`. Both failed without the fix.

**Cost.** About 0.5 µs for each message.
