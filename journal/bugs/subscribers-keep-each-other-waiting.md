# Subscribers that share a thread keep each other waiting for good

Status: fixed

**Found by:** a tester who attacked [an earlier fix](a-sleep-outlasts-the-socket.md), on real processes.

**How it showed.** One thread drained six subscribers in turn. After two pauses of 0.3 s it went from 400 rounds a second to 2, with messages 0.6 s old, to the end of the run. That fix caused it.

**Cause.** One subscriber's wait for repairs was the others' absence, which earned them waits of their own.

**Fix.** A thread's polls wait for no longer, in all, than it has spent outside any poll.

**Test.** `subscribers_that_share_a_thread_wait_only_while_it_really_sleeps`, of the sum alone. The whole was rerun on real processes.

**Cost.** None.
