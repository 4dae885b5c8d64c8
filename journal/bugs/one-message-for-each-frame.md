# A screen that draws after each batch gets one message for each frame, for ever

Status: fixed

**Found by:** three testers, each alone, on real processes.

**How it showed.** With no fault, in the loop that the guide advises. A desk that polled, applied the batch and drew for 16 ms got 62 messages a second on an idle core. It was told `Behind`, and
lost 22,000 of 30,000. Any 6 ms between polls did it, and Python's `async for` beside a busy task could not avoid it.

**Cause.** A batch is kept to 10 ms of the application's work, and all the time between two polls was taken for work on its messages. A smaller batch never made the frame shorter, so it shrank to one.
Behind that were two more limits for each frame: 256 events, and one read of 64 datagrams.

**Fix.** `Portion` tells overhead from work by comparing rounds of different sizes, and changes the size itself if several in a row left events waiting. An application may work for as long again as its overhead,
and a poll reads until it has that much. A watcher does the same.

**Tests.** `an_application_that_draws_after_each_batch_gets_many_messages_for_each_frame`, `a_watcher_that_draws_after_each_batch_gets_many_changes_for_each_frame`, and those of `portion.rs`.

**Cost.** An application with an overhead gets longer batches, in which no notice can reach it. In C, one that is slow over every message gets two at once, at most every third batch, while it has a backlog.

**Attacked by someone else:** with frames of 16 ms to 1 s, on real processes in C, Python and Java. Three cases still fell behind for good: notices for many topics came one for each frame, so did a watcher's changes on a light feed, and Java and Python loops ended each batch at 20 ms. A fourth was new: an overhead was never forgotten, so a watcher was later handed changes 1 s old with no `Stale`. Once those four were mended, none showed again, but a watcher of 2,000 topics with frames of 100 ms went `Stale` and `Fresh` twice a second for as long as it ran.
