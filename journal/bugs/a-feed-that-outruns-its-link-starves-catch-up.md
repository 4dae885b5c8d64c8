# A feed that is faster than its link starves catch-up

Status: fixed

**Found by:** an outside test of the fixes to the core, on real processes. No release had it.

**How it showed.** A feed of 11 Mbit/s was on a link of 8. A desk that was cut off for 3 s lost 9,400 of 85,000 messages, and one that only rewound 3 s lost 7,700.

**Cause.** To keep recovery from holding up `publish`, a feed had been let go first until it had had its earlier rate. This one never could, so catch-up kept one packet in sixteen for good.

**Fix.** A feed is owed its rate only if it would fit with all the turns, those of recovery too.

**Test.** `a_feed_is_owed_its_rate_only_if_it_would_fit_without_recovery`.

**Cost.** This is the version that [did not cure](recovery-holds-up-publish.md) the real scene of desks that come back from cuts, since packets differ in cost. To measure the thread's and the link's time for each kind of turn should cure both.
