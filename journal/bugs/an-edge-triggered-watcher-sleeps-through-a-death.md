# An edge-triggered watcher sleeps through its publisher's death

Status: fixed

**Found by:** an outside test of the clients, on real processes.

**How it showed.** A Rust screen polled a watcher from an edge-triggered loop, waited 16 ms for its frame, and read ten updates. Its only publisher changed 300 keys and was killed. After 13 s the screen had 140 of the changes, and no `Stale` or `Unsynced`.

**Cause.** There were two. If a `Stale` fell due between the poll and the first update, the batch ended before it began, and the loop took that to mean that nothing waited. And the descriptor's alarm was not set again if it was due already, so no new edge came.

**Fix.** The batch is judged when its first update is asked for, and any `Stale` is put in then (`Watcher::take_first`). A poll that leaves anything sets the alarm anew. That also serves a subscriber, and a program that reads through `Watcher::updates`, which cannot put anything in.

**Tests.** `a_watchers_batch_is_not_empty_when_stale_falls_due_before_its_first_update` and `each_poll_that_leaves_updates_gives_an_edge_triggered_loop_another_edge`. Both failed without the fix.

**Cost.** One more system call for each poll that gives events, in programs that use the descriptor.
