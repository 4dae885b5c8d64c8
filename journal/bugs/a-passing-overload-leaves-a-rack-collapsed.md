# A passing overload leaves a rack collapsed

Status: fixed

**Found by:** an outside test of recovery under overload, on real processes.

**How it showed.** Twelve desks were too slow for 3 s, behind a link of twice their feeds. They were not current 16 s later, and often lost messages.

**Cause.** They left all their lanes, and went back only when nearly current. The link had under one feed to spare, so fetching never gained.

**Fix.** A desk leaves only some publishers' lanes, and goes back as soon as its core has room (`subscriber/path/swamp.rs`). [The journal](../one-owner-for-the-catch-up-rate.md) has each change's gain.

**Test.** `a_rack_that_has_left_its_lanes_behind_a_tight_link_goes_back_and_loses_nothing`. Without the fix, one of its two seeds loses 62,000 messages.

**Cost.** Under a lasting overload, the topics that a desk has left expire sooner than they did.
