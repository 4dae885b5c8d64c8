# A watcher that draws gets one change a frame, if its pattern also matches a busy plain topic

Status: fixed

**Found by:** a tester of the client libraries, on real processes.

**How it showed.** With 30 changes and 10,000 plain messages a second, and frames of 50 or 100 ms, it was stale for a minute and then lost changes.

**Cause.** A poll ended at its first update, and the wish for more was passed on as one for more events, which were plain messages.

**Fix.** A watcher reads on until it has the updates that it wants, or the sockets are empty, or a batch's time is up.

**Test.** `so_does_one_whose_pattern_also_brings_many_plain_messages`. Real: all 30 a second at frames of 50, 100 and 200 ms.

**Cost.** None.
