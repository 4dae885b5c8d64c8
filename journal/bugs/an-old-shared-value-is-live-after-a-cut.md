# After a cut, a lookup gives one publisher's old value as live

Status: fixed

**Found by** an outside test of keyed state, and a check of the ages in snapshots.

**How it showed.** Two publishers of different names keep one key, and a desk is cut off.

- One changes or deletes the key. The other's earlier value was live from the cut's end until that change had been fetched.
- Both change it, one changes it back, and later dies. The other's outdated value was then live for good.
- One deletes it, and the other then puts it. After a cut of over a window it stayed disputed until it was put again.

**Cause.** The arbiter judged a key by the publishers that were live, and one that the desk was catching up with was not. It also kept conclusions, in four lists that it updated only for the keys it was told of. A delete that a snapshot revealed had no date.

**Fix.** Disputes are worked out at each lookup, from each publisher's last change and its date. Nothing on the topic is live while a publisher that is heard has changes that the desk has lacked for `behind_after`,
nor for 120 ms after all went stale together, unless all are back. Snapshots date the latest deletes. What the arbiter remembers counts against the desk's cap. The design is in journal/shared-topics.md.

**Cost.** A publisher of a shared topic that the desk lags behind greys the others' keys of that topic too. A publisher keeps up to 32 KiB of deleted keys for a topic, and at most 512 bytes or a sixteenth of its state, and sends them in each snapshot.

**Tests.** Those of `scenes/shared_histories.rs` in lineside-state.
