# A durable desk's tables forget in silence

Status: fixed

**Found by:** an outside test of histories, on real processes.

**How it showed.** After over 16 crashes an epoch came twice, or 500 messages on disk never came. A resume of over two minutes repeated retired topics. A topic that was retired in a deleted part never got `Retired`.

**Cause.** The book kept the last 16 epochs, read or not. Cursors were dropped by the live subscriber's level while their events were still held. Only the topics in a greeting were looked at after a hole.

**Fix.** Epochs that were only heard, that are finished and that are half read each have their own bound. Cursors stay while held events or a visit need them. A topic that a greeting lacks after a hole is retired. The bounds are now `Limits`.

**Test.** `the_rules_hold_in_wider_worlds`, with `CrashLoop` and `SmallTables`. The two cases that take over 120 s were checked only on real processes.

**Cost.** A bookmark can have up to 256 half-read epochs of a name.
