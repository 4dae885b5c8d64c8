# Dead epochs take a quarter of a desk's core

Status: fixed

**How it showed.** With forty feeds of 50 topics, the review that comes every 25 ms took 0.08 ms at first, and 6 ms after 840 crashes (test profile, busy machine).

**Cause.** Each review walked every stream of every dead epoch three times.

**Fix.** It passes over the epochs that are over, and fewer of them are kept. A dead publisher whose name is never taken again was still walked, since its topics must stay behind, until 512 epochs are known.

**Test.** `epochs_that_are_over_cost_a_desk_little_time`, in `scenarios/epochs.rs`. It compares the quickest of twelve reviews, before and after, in three copies of each scene, since other load can spoil all twelve.

**Then.** After 400 crashes of publishers with 50 topics each and names that are never taken again, as the command's default names are not, an idle desk took 25% of a core, against 1.4% before and 3.1% with names that are taken again
(real, busy machine). It loses nothing, and the limit of 512 epochs bounds it.

**Second fix.** Once such a publisher has had its open notices, its topics are pinned as behind, and surveys leave it out. Any datagram of it, its end, or a change of subscriptions takes out all pins.
A review of those 400 takes 0.7 ms, where it took 6.0 (real clock, test profile, the quickest of 100). Real processes were not measured again.

**Test.** `nor_do_those_of_a_dead_publisher_whose_name_is_never_taken`, and for what is told `the_topics_of_a_publisher_that_is_long_dead_are_behind_exactly_…` in `scenarios/freshness.rs`.

**Cost.** A desk that changes its subscriptions at least once a window gains nothing, since each new one is owed its own open notices.

**Attacked by someone else:** On real processes, publishers were dead, paused or cut off for over a window, and then came back or were replaced, while subscriptions changed and desks were paused or cut off. In seven runs, one with state, no `Behind` or `Current` that the checker demands was missing. The time saved was not measured.

**Attacked by someone else:** On real processes and busy cores, the second fix only halves the cost: after 400 crashes with names of their own an idle desk takes 14 to 17% of a core (three runs), against 33 to 40% before it, 4% with 20 names and 1% before the crashes. Most of what is left is in `Feed::review` and `Feed::reckon_debt`, which the pins do not spare. In 50 random steps of crashes, pauses, cuts, returns and changed subscriptions, the wanted topics that were `Behind` were exactly those of absent publishers.

**Third fix.** The debt of one that is pinned is reckoned once. The test is `nor_is_its_debt_reckoned_at_every_step`. That gains little, since each review still goes through its streams: `nor_are_its_streams_reviewed` is expected to fail.

**Attacked by someone else:** The third fix does not end it. On real processes and busy cores the probe `dead-epochs` still fails, with 11.3 and 7.8% of a core, against 10.4 and 12.6% before.

**Fourth fix.** [The streams of the dead rest](../control-plane.md). The three tests are now named `a_long_dead_publishers_…`, and all pass. The probe has not been run again.

**Fifth fix.** [Regular work leaves the long dead out,](../many-desks.md) but for one pass a second. The probe passes.
