# Subscribers that share a thread keep each other waiting for good

Status: fixed

**Found by:** a tester who attacked [an earlier fix](a-sleep-outlasts-the-socket.md), on real processes.

**How it showed.** One thread drained six subscribers in turn. After two pauses of 0.3 s it went from 400 rounds a second to 2, with messages 0.6 s old, to the end of the run. That fix caused it.

**Cause.** One subscriber's wait for repairs was the others' absence, which earned them waits of their own.

**Fix.** A thread's polls wait for no longer, in all, than it has spent outside any poll.

**Test.** `subscribers_that_share_a_thread_wait_only_while_it_really_sleeps`, of the sum alone. The whole was rerun on real processes.

**Cost.** None.

**Attacked by someone else:** On real processes, six subscribers on one thread with stock buffers came back to full speed and lost nothing after two or four pauses of 0.6 s (one run each). They were up to 4.3 s behind meanwhile, and a single subscriber 5.1 s. Runs on starved cores fell behind with no pause too, and prove nothing.
