# A watcher of many topics sticks at the edge of stale

Status: fixed

**Found by:** an outside test of the clients, on real processes.

**How it showed.** A Python loop over a watcher of 2,000 topics kept up with 30,000 changes a second. After one pause it stayed 0.3 to 0.5 s behind. [Copying no updates ahead](pythons-list-edits-itself.md) cured that load, but not a larger one. With 6,000 topics at 50,000 a second, or 12,000 at 30,000, it used a whole core and got 100 to 17,000 `Stale` in every second of three runs.

**Cause.** When the application is late by about `behind_after`, each stream's waiting change passes that age at another moment. Each one ended the batch and cost a look at every stream, which made the application late enough for the next.

**Fix.** While some waiting change is older than `behind_after`, a stream whose own is over three quarters of that is called stale too. So there is time to read between two looks. In four runs, three of them of those loads, the `Stale` notices ended within 2 s of the pause.

**Options.** Looking at most every 20 ms would hand over old changes with no `Stale`. Only putting off `Fresh` would not help, since a stream that has nothing waiting is rightly fresh, and its next change joins the late queue.

**Test.** `a_late_reader_of_many_streams_can_read_for_a_while_between_two_looks_at_freshness`, which failed without the fix.

**Cost.** An application that is late already can be told `Stale` up to 62 ms early, of a stream that it would just have reached in time. That has since been [cut to 20 ms](current-is-late-with-many-topics.md).
