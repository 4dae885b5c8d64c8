# An application that takes one batch a second falls over a window behind

Status: open

**Found by:** a tester of [the fix for frames](one-message-for-each-frame.md), on real processes.

**How it shows.** At 1,000 messages a second, a subscriber was 12 s behind before it caught up, and a watcher 13 to 24 s. They were told so. Their sockets were large, and nothing was lost.

**Cause.** A batch first shrinks to one message, and then doubles once for each poll. Why a watcher's can stay small for longer has not been traced.

**Tried.** Growing eightfold once the overhead is over 320 ms. The subscriber was then 9 s behind, and the watcher 8 to 20 s, so it was not kept.

**Test.** `one_that_takes_a_batch_a_second_has_caught_up_within_the_window`, which is expected to fail.
