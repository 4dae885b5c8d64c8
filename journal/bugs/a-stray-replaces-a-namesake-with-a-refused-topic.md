# A stray replaces a namesake that has a refused topic of its own

Status: fixed

**Found by:** an outside test of the core.

**How it showed.** A watch followed the stray, and showed a standby's old value as live.

**Cause.** Any offence made an epoch suspect, so the two tied and the younger won.

**Fix.** An epoch that may not publish its namesake's topics ranks last.

**Test.** `a_stray_does_not_replace_a_namesake_that_has_a_refused_topic_of_its_own`.

**Cost.** None was seen.
