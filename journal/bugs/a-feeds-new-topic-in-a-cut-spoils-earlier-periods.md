# A feed's new topic in a cut puts every earlier period in doubt

Status: fixed

**Found by:** an outside test of the fixes to archives.

**How it showed.** A feed's members began a topic while they were cut off. Its `Behind` had a lag back to the recorder's start, so earlier periods gave 3.

**Cause.** The merge dated a new topic from the subscription.

**Fix.** 26cddb43 dates it by the lag of `>`. The outside test passes with that commit.

**Test.** `a_replay_with_no_flaw_has_exactly_what_was_published_and_a_sound_period_has_none`, whose feed begins topics in cuts.

**Cost.** None.
