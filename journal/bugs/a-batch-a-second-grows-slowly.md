# An application that takes one batch a second falls over a window behind

Status: fixed

**Found by:** a tester of [the fix for frames](one-message-for-each-frame.md), on real processes.

**How it showed.** At 1,000 messages a second, a subscriber was 12 s behind before it caught up, and a watcher 13 to 24 s. They were told so. Their sockets were large, and nothing was lost.

**Cause.** A batch first shrank to one message, and then at most doubled for each poll. The overhead that it was sized by is an average, which also took several polls to be learned.

**Fix.** Two rounds of different sizes show both the overhead and the work for a message. If the overhead is over 320 ms, the next batch has at once as much work as that, allowing for an error of an eighth in the times. So it grows about eightfold a poll. Growing eightfold by the average had been tried, and did not help.

**Test.** `one_that_takes_a_batch_a_second_has_caught_up_within_the_window`. Real, in C, two runs each: subscribers were at worst 5.2 s behind (was 13.3), and watchers 5.0 (was 16.6).

**Cost.** An application that is slow over each message, and is paused for about the same time in two polls running, is given one batch that is eight times too long. Where batches can end early, that one does.

**Attacked by someone else:** real C desks with one batch a second, at 1,000 messages a second, on busy cores, one run each. A subscriber was at worst 6.9 s behind, and a watcher 5.9 s. Nothing was lost. It held.
