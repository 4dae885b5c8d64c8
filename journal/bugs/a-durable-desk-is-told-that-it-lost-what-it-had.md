# A durable desk is told that it lost what it had

Status: fixed

**Found by:** an outside test of histories, on real processes.

**How it showed.** An exact `Loss` named the delivered messages of a retired topic. A pause that the history repaired still gave `Overdue`. Messages that expired just after they were delivered gave `Expired`.

**Cause.** A live notice was not cut by a retired topic's cursor, since the name may be in use again. Only open `Expired` notices were dropped after a visit. The floor trails by up to 5 s, and any hole above it was told.

**Fix.** Such a notice waits for the next event of its name, which has the topic's id. `Overdue` is dropped too. If the greeting lists every topic that moved in a hole, the open notice comes only once a topic's numbers show a gap.

**Test.** They were checked only on real processes. The simulation checks that no notice which is due goes missing.

**Cost.** The open notice for such a hole can come after other topics' later messages.
