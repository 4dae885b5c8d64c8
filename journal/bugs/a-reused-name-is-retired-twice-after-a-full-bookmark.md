# A reused name is retired twice, once a bookmark has had to drop cursors

Status: fixed

**Found by** the history simulation, in seed 43 of `the_rules_hold_in_wider_worlds`, with a limit of ten cursors.

**Cause.** A retired topic whose cursor may have been dropped is left to the open notice. But the publisher also listed an earlier topic of that name, which made a cursor, so the later one seemed never to have been forgotten.

**Fix.** Only the cursor of a topic that is not retired shows that.

**Test.** That seed.

**Cost.** None.
