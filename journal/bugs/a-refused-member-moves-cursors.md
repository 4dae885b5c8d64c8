# A refused member's silence and position count

Status: fixed

**Found by:** an outside test of members and keyed state, and one of histories.

**How it showed.** 21 of 50 messages were neither delivered nor named. A topic was first shown empty, stayed live after the list took it away, or was removed though an allowed member had it. A `Refused` notice named delivered messages. Half the desks that started beside a refused stray stayed `Behind`.

**Cause.** With a rule by address, a member counted for the whole feed until a better one was known, and even before its own topics were. The watcher knew only of members that it had compared.

**Fix.** A member joins only once its catalog has been read. When a better one arrives, subscriptions go back to their starts. A known topic that only refused members speak for is behind and out of date. A watcher fetches keys from an allowed member, and deletes them only if there is none. Counting every member that is refused a topic as partial was rejected: one stray topic would turn a whole feed stale.

**Test.** `members/refusals.rs` in `lineside-state`, and the worlds with rules by address.

**Cost.** A topic that the desk has never had is still passed over while only a refused member is heard. That is a known issue.
