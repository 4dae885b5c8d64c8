# The page shows an old value as live, or a live one as grey, for good

Status: fixed

**Found by:** an outside test of the clients, in Chromium.

**How it showed.** After a source went away for 5 to 25 ms, about one value in twenty stayed live while the source was gone. A value stayed live for 5.5 s while a standby's later one was being fetched. And two publishers with the same 200,000 keys kept a healthy page grey.

**Cause.** The server copied each key's verdict from a lookup, and guessed from the updates when to look again. Updates are judged at other moments than lookups, and none says when a dispute begins. For shared topics it looked up every key in every frame.

**Fix.** `Watches::lookups` judges all streams at one moment, and gives each topic a *basis*: a digest of all that a lookup reads besides the key's own changes. A topic is looked up again when that differs. Following a live map's `Stale` and `Fresh` was rejected, since those do not cover disputes either.

**Test.** `CopyOfLookups` keeps a copy by that rule in the random tests of `shared_histories.rs` and `chaos.rs`, and compares it with fresh lookups every 10 ms.

**Cost.** Each frame goes through the streams once more. It no longer goes through the keys of shared topics.
