# A slow watcher is handed very old changes, and stays complete with a dead publisher

Status: fixed

**Found by** an outside test of the clients: `outside/finds/clients/a-slow-watcher-stays-complete-with-a-dead-publisher.py`.

**How it showed.** A watcher took 20 ms over each of a thousand updates a second. It was given changes that were 33 to 46 s old. Two windows after another expected publisher was killed, `status` was still complete and named that one as heard (real).

**Cause.** Events expire, but the updates that are made of them did not, and a window's worth took twenty windows to read. Meanwhile no event was taken, and the roster is reviewed only when no event waits.

**Fix.** Updates expire as events do. The waiting changes of their stream give way to `OutOfDate`, the differences and `InStep`, between `Unsynced` and `Synced`, and that counts as a loss of state.
When a review is overdue, `status` looks for itself whether each publisher is still running. That also covers an application that does not poll at all.

**Weighed.** To drop the changes and fetch a snapshot needs the application's picture, which only the dropped changes give. To expire by the time of publishing would lose what was fetched late in a long cut.

**Tests.** `a_slow_watcher_is_given_no_change_that_has_waited_…` and `a_watch_is_not_complete_with_a_dead_publisher_though_its_events_wait` fail without the fix.
`changes_that_expire_unread_leave_each_watch_an_exact_picture` checks the rewritten queue at random.

**Cost.** Changes that waited for longer than was promised used to come late, and are now skipped. The queue is gone through up to four times a window while something in it is overdue.
A backlog in which hardly any key recurs cannot be shortened, and still comes late, after `Stale`.
