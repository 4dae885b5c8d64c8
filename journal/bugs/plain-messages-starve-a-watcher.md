# A watcher that draws gets one change a frame, if its pattern also matches a busy plain topic

Status: fixed

**Found by:** a tester of the client libraries, on real processes.

**How it showed.** With 30 changes and 10,000 plain messages a second, and frames of 50 or 100 ms, it was stale for a minute and then lost changes.

**Cause.** A poll ended at its first update, and the wish for more was passed on as one for more events, which were plain messages.

**Fix.** A watcher reads on until it has the updates that it wants, or the sockets are empty, or a batch's time is up.

**Test.** `a_watcher_whose_pattern_also_brings_many_plain_messages_gets_many_changes_for_each_frame`. Real: all 30 a second at frames of 50, 100 and 200 ms.

**Cost.** None.

**Attacked by someone else:** real Rust watchers beside 10,000 plain messages a second, with 2 and 30 changes a second, frames of 50 to 200 ms, and polls that do not wait. It held. **But C watchers of 2,000 topics that draw and are slow over notices were given changes 0.9 to 1.7 s old on streams that were not `Stale`,** as they first caught up. The build before did not show that. Reading on is the likely cause, which is not proven.
