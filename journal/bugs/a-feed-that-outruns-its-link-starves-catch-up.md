# A feed that is faster than its link starves catch-up

Status: partly fixed

**Found by:** an outside test of the fixes to the core, on real processes. No release had this cause.

**How it showed.** A feed of 11 Mbit/s was on a link of 8. A desk that was cut off for 3 s lost 9,400 of 85,000 messages, and one that only rewound 3 s lost 7,700.

**Cause.** To keep recovery from holding up `publish`, a feed had been let go first until it had had its earlier rate. This one never could, so catch-up kept one packet in sixteen for good.

**Fix.** A feed is owed its rate only if it would fit with all the turns, those of recovery too.

**Test.** `a_feed_is_owed_its_rate_only_if_it_would_fit_without_recovery`.

**Cost.** This is the version that [did not cure](recovery-holds-up-publish.md) the real scene of desks that come back from cuts, since packets differ in cost. To measure the thread's and the link's time for each kind of turn should cure both.

**What is left.** The scene still lost 2,800 messages in two runs of two (real, a build with assertions, on a busy machine). 51845137 lost 2,712 in one run of six, so there is an older cause too.
Seven more runs each undid some of the changes to the scheduler and to reading. Five lost 1,700 to 2,900 and two lost nothing, with no pattern: one that lost had them all undone. Whether it happens more often than before needs many runs on idle cores.
