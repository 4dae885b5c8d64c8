# A feed's runs that end within a desk's cut are mixed

Status: open

**Found by** an outside test of the core: `two-runs-in-a-cut-pass-for-one` and `a-later-runs-topic-comes-in-the-epoch-before`. 6b633558 has both.

**How it showed.** All members closed cleanly and started again while a desk was away for 4 s. If the runs were alike, it got one of them and no notice. Otherwise a later run's messages came in the earlier epoch.

**Cause, by reading.** One member's lives are all read before the other's first, so `Case::judge` joins the next run to the old life before the feed's close is settled.

**Tried.** Having a member's topic wait while an earlier close of the whole feed is still to be wound up. That was not finished.

**Tests.** `runs_that_are_alike_all_come_to_a_desk_that_was_away` and `a_later_runs_own_topic_comes_in_its_own_epoch` are expected to fail.
