# A subscriber carries on after a panic

Status: fixed

**Found by:** a review of the code.

**How it showed.** It never showed, since it needs another bug first. With a transport that panics once, the next poll went on.

**Cause.** The subscriber's lock ignored poisoning, unlike the publisher's. A binding catches a panic, so later polls would use half-moved cursors.

**Fix.** Every call that can fail does so after a panic on either thread, and the subscriber sends no farewell.

**Test.** `every_poll_fails_after_a_panic_on_either_thread`.

**Cost.** None.
