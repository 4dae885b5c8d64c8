# The lab would have passed a late start, a false `Silent` or a missed life

Status: fixed

**How it showed.** On a bus that was broken on purpose, it passed a subscription that skipped its first quarter second, a false `Silent`, a false notice for `>`, a false `Behind` at any desk that had ever lost
a message, and a whole life that a desk missed while it was only catching up. In the swarm, one crash excused every loss at an impaired desk.

**Cause.** The checker was not shown those events, or took the format's margins for scoring as limits of the promises.

**Fix.** Each has a rule. The real bus broke none of them in 8,000 fresh small seeds.

**Tests.** `a_new_subscription_is_owed_everything_after_its_call`, `silent_must_have_a_cause`, `a_notice_for_unnamed_topics_is_of_a_life_that_is_over_or_hidden`, `a_loss_explains_only_an_alarm_of_its_own_time`,
`an_epoch_may_pass_unseen_only_while_a_desk_cannot_hear`, `a_crash_excuses_no_loss_after_another_fault`, `a_backlog_that_only_the_feeds_stop_clears_counts_as_lost`.
