# A durable desk does not wait for a member that has just closed

Status: fixed

**Found by** the history simulation, in seed 301549 of `the_rules_hold_in_wider_worlds`.

**How it showed.** One member skipped a number while the other lingered after a close. The desk gave `NoMember`, and the other's next process then published that number.

**Cause.** A gap waits for a known member that is unheard. One that lingers was heard, so it counted as having had its say.

**Fix.** It counts as away from its close, if another member runs.

**Test.** `they_hold_in_the_wider_worlds_that_once_broke_them`.

**Cost.** Such a gap now waits for up to two minutes, as it did once the member had left.
