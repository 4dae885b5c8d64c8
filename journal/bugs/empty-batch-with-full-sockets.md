# A desk that polls until it gets nothing, once a frame, starves after a cut and loses messages

Status: fixed

**How it showed.** With real processes, desks polled with no timeout until a batch was empty, and then slept for a frame. After a cut of 4 s from 3,000 messages a second, those with frames of 200 ms or more
got almost nothing for 12 s, and lost up to 12,000 messages (the scene `polls-after-a-cut`).

**Cause.** A poll whose time was up returned after one read of 64 datagrams, even with no event. Live datagrams give none while they wait behind a gap, so such a desk read 64 a frame, and its answers lay behind the rest.
A watcher did the same with events that give no update, such as plain messages and those of an unfinished snapshot.

**Fix.** A poll that has nothing to give reads on until nothing is waiting, or 256 times.

**Tests.** `an_empty_batch_means_that_nothing_is_left_to_read` and `an_empty_batch_from_a_watcher_means_that_nothing_is_left_to_read`.

**Cost.** Under a flood that gives no event, a poll can overstay its timeout by the reading of 16,384 datagrams.

**Attacked by someone else:** only by reading it, and by real desks with frames of up to 1 s and no cut. Nothing was found beyond [the size of batches](one-message-for-each-frame.md).
