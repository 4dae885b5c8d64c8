# After a publisher's long cut, `Overtaken` names messages that no rewind reached

Status: fixed

**Found by:** a tester of the latest fixes, on real processes.

**How it showed.** A publisher was cut off from 2 to 18 s. A desk first took a topic at 7.5 s with a rewind of 3 s, dropped it and took it again. It had the open notice from message 7, and after the cut `Overtaken` for 1 to 6, which were from before 1.7 s.
That came in 3 runs of 4, at 2 desks of 8. Nothing was lost.

**Cause.** A welcome can come before the first heartbeat. The desk, which was still giving up on the publisher, then took it to have lived past the rewind and gone, and assumed that the rewind reached all of the window that it knew.
The publisher's own answer can do the same. It frees its window by chunks, and remembers only where each ended. So a start that has left the window errs early by up to a chunk, which on a thin feed is many seconds.

**Fix.** A rewind keeps what the last heartbeat before its call had listed. If that heartbeat is older than its reach, so are those messages, whatever the publisher answers or the desk assumes.

**Test.** `a_rewind_in_a_long_cut_names_nothing_that_was_listed_before_its_reach` and `a_rewind_in_a_long_cut_names_nothing_before_its_reach_if_a_welcome_precedes_any_heartbeat`. On real processes the first case showed none in 5 runs. With only the answer bounded it had in 3 of 5.

**Cost.** 16 bytes for each stream. A start that has left the window still errs early among the messages of the cut itself, as docs/protocol.md allows.

**Attacked by someone else:** On real processes the first case had no false `Overtaken` in 3 runs; with only the answer bounded it had in 2 of 2. In 16 runs of random rewinds on streams of one to three topics, through cuts, pauses and crashes (6 with the whole fix), every owed message was delivered or named. Notices there still named up to 600 messages a run from before any reach. No clock was frozen.
