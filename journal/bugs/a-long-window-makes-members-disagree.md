# A long window makes healthy members disagree

Status: fixed

**Found by:** an outside test of members and keyed state.

**How it showed.** With a `window` of 10 minutes came 85 false `Disagreement` and 6,656 `Stale` in the third minute.

**Cause.** Once 4,096 positions were remembered, the newest was written into an old entry.

**Fix.** The older half is thinned evenly, and a dispute needs a position that was certainly announced.

**Test.** `a_full_history_disputes_no_member_that_is_within_the_skew`.

**Cost.** None was seen.
