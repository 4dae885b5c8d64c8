# A reused name's messages came before the end of its last topic

Status: fixed

**Found by:** seed 20 of the random worlds with retirements, when a trial change dealt its losses afresh.

**How it showed.** A desk had missed the catalog for over two windows. It was given a message of the name's new topic, and then `Retired` for the old one, so a screen would drop a live topic.

**Cause.** The tombstones of neighbouring topics are merged into the later one. That can lie pages after the new topic, which shares the old one's stream and is delivered as soon as it has a name.

**Fix.** When a name comes again while tombstones are outstanding, its unretired namesake is forgotten first.

**Test.** `a_forgotten_retirement_is_told_before_the_messages_of_a_namesake_that_is_pages_ahead_of_its_tombstone`, which failed without the fix.

**Cost.** One look-up by name for each topic that such a desk learns.
