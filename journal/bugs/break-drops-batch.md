# In Rust, `break` or `?` inside a batch drops the rest, loss notices included

Status: fixed

**How it showed.** An application that left each batch at its first message saw 1, 17 and 49, of 100. A `Watcher` lost updates in the same way.

**Cause.** The next poll consumed all that had been lent, read or not.

**Fix.** Each batch counts what is read (`Taken`), and the next poll begins after that. A batch of which nothing is read is still discarded, since that is how an application that only looks things up keeps a watcher going.

**Test.** `leaving_a_batch_early_loses_nothing` and `leaving_a_watchers_updates_early_loses_nothing`.

**Cost.** The descriptor is readable after any batch of more than one event, so a foreign event loop polls once more.

**Attacked by someone else:** On real sockets with 5% loss, a subscriber and a watcher read 1 to 9 events of each batch, paused, and began and ended other subscriptions in between. Each got 1,500 changes, once and in order.
