# A subscription made in a long cut loses messages of a new topic with no notice of its own

Status: fixed

**Found by:** a tester of the core, on real processes.

**How it showed.** A desk was cut off for over a window, and had a publisher's notice for `>`. It then subscribed to a topic that the publisher declared, used, and crashed with. After the cut it was told `NewEpoch` and `Current`, and nothing else.

**Cause.** The notice for `>` was not repeated while it stood. [The same fault](taken-up-again-with-no-notice.md) had been mended for named streams only.

**Fix.** A subscription that could want an unnamed topic gets that notice again when a successor comes. If no publisher has been heard since before that notice, it gets it without one, and `Behind` meanwhile.

**Test.** `an_unknown_topic_first_taken_up_after_the_notice_for_unnamed_topics_has_its_own_notice`, and `but_a_feed_that_died_in_hearing_is_not_named_to_each_new_subscription`.

**Cost.** A feed that is restarted long after its death may bring one more notice for `>`. On a bus whose last publishers have died, each such subscription brings one.

**Attacked by someone else:** On real processes the first case is named, and so is one with no successor. But if a publisher also runs on the desk's own host and no successor comes, the subscription gets neither a notice nor `Behind`: 3 runs of 3.

**Then.** A publisher on the desk's own host is heard through any cut, and so hid it: the subscription had no event at all, 3 times of 3. Now one other host does not count: `a_subscription_made_in_a_long_cut_has_its_own_notice_though_one_other_host_is_heard`.
That costs more: where only one other host publishes, a dead feed brings each such subscription `Behind` of `>` for a window, and a notice.

**Then.** With publishers on two hosts on the desk's side, there was no notice even if another publisher had been with the feed and saw it end. Now the desk asks that witness when it ended, and gives the notice if the subscription had begun by then:
`so_it_has_if_a_publisher_beyond_the_cut_saw_the_feed_live_on_…`. It costs one request to each witness.

**What no bus can mend.** If no publisher that heard the feed's last moments is ever heard again, everything that is left reads the same bytes as if the feed had died at the cut. Only a notice to every new subscription, for every feed that has ever died, would name it.
The open notice for `>` that the desk had before still stands. `and_if_publishers_on_two_hosts_are` (an expected failure at the time).

**Attacked by someone else:** On real processes, with one publisher on the desk's own host and no successor, the later subscription had `Behind` and its notice (one run).

**Attacked by someone else:** With a witness, on real processes, the later subscription had its notice when the feed crashed or closed after it, also after a cut of 27 s, a pause of the desk, or other crashes. It had none when the feed died before it, or came back (one run each). The build before gave none.

**In the end.** Each new subscription that could match gets the notice at once, until the feed is heard or has a successor ([why](../unseen-lives.md)). Counting hosts and asking witnesses have gone. `a_subscription_made_in_a_long_cut_has_its_own_notice_though_two_other_hosts_are_heard` and `a_dead_feed_is_named_to_each_new_subscription_and_greys_none_until_it_has_a_successor` show it.

**That, checked by someone else:** on real processes, each later subscription had its notice after a publisher was killed, and none after one closed. The first waited a window, behind, since the desk had been owed no notice for `>` until then. A killed `lineside pub` has a name that no successor takes, so every later subscription of that desk gets a needless notice.

**Then.** A catalog can state the most topics that its epoch will have, and that of a `pub` with no name says one. A desk that has that name gives no notice for `>`. A fixed default name was not chosen: two at once would be twins, and the notices would go on until the next ran.
`a_killed_pub_brings_a_notice_for_its_own_topic_and_no_other` shows it.
