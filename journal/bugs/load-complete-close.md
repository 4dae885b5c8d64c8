# A running watcher is never given the state of a publisher that loads, completes and closes

Status: fixed

**Found by:** a tester of the clients, on real processes.

**How it showed.** A job put 50 keys, called `mark_complete` and closed. Of the watches that ran throughout, 3 of 168 never got a key, and 48 of 48 if the desk was stopped for 0.3 s.
After a restart the desk kept the value of the life before. If the job made its first put just before its close, the watch was not even told `Unsynced`.

**Cause.** The subscriber ended a closed epoch once it had every message and no snapshot *had been asked for*. But the watcher asks later: at its next review, or 200 ms after a loss.
And the publisher's linger counted from its last put, though a watcher can have nothing of it before `mark_complete`.

**Fix.** While there is a watch, only the watcher ends a closed epoch that keeps state (`end_closed_lives`). It does so when each of its streams is in step, when the publisher has left,
or when a successor has answered and is complete. A stream does not wait out its calm for such a life. The default linger lasts until a window after `mark_complete` too.

**Test.** `endings.rs` in `lineside-state`. Every world of `chaos` and `storms` now ends with each publisher completing and closing, under pauses, cuts and restarts, and each watch must be left with its last keys.

**Cost.** At a watcher, a successor that is still loading waits for the last snapshot of the life before. A publisher that completes long after its last put and then closes lingers for a window, where it was 500 ms.

**Attacked by someone else:** successive lives of three names that load, complete and close, on real processes, at watchers that were paused, cut off or lossy, with and without a key and `peers`. Each was left with the last keys in all 216 checks where every life had a watched topic. But a life with none that is first heard after its close is passed over, so the keys of the life before stay (8 of 8).
