# A publisher that the list refuses is read like any other

Status: fixed

**Found by:** outside tests of histories and of networks, on real processes.

**How it showed.** A refused member made desks skip their backlog in silence, or ended the true run for good. A refused namesake kept a desk from the true history, or made a dead publisher's topic `Current`.

**Cause.** The list was applied topic by topic, after the stray had been counted as heard and its blocks had moved the floor.

**Fix.** The live subscriber gives each epoch an `Authority`, and `peers.rs` applies it before anything else. A member with fewer rights is read only if no better one is known. Opening an old bookmark drops runs of which nothing was handed over, and lets the true run go on.

**Test.** `the_rules_hold_in_wider_worlds`, with `Stray`, and `a_feeds_bookmark_that_a_refused_member_has_spoilt_recovers`.

**Cost.** None was seen.
