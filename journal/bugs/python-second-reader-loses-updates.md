# A Python watcher with two readers loses updates when they turn slow

Status: fixed

**Found by:** a review of the Python watcher.

**How it showed.** A task waited for an update while the main thread took the first of a batch. When the application then turned slow, some of 200 changes never came, with no notice.

**Cause.** The task woke and polled though the rest of that batch was still queued. A slow watcher gives back what is queued, but only the last batch can be given back.

**Fix.** Each poll first gives back what is left of the batch before it.

**Test.** `test_a_watcher_with_two_readers_loses_nothing_when_they_turn_slow`.

**Attacked by someone else:** four readers (two loops, `poll` and `async for`) shared a real watcher, and then a subscriber, and stalled at random. Of 39,000 each, none was missing or repeated.
