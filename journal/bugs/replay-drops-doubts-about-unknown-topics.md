# `replay --onto` drops doubts about unknown topics

Status: fixed

**Found by:** an outside test of the tools, `outside/finds/tools/onto-drops-a-doubt-about-unknown-topics` and `onto-completes-half-a-state-for-a-narrower-watch`. The loss for `>` was a known issue.

**How it showed.** `get` printed half the state and gave 0 in a replay, where it had failed on the recorded bus. A desk that wanted none of the topics known so far got no notice for `>`.

**Cause.** No publisher of a replay could bring about either notice for `>`. `Behind` was skipped, and the loss was played on a stream with every known topic. What the recorder lacked had one made-up topic, which a narrower pattern did not select.

**Fix.** A stand-in that is heard and answers nobody is the real thing, for any pattern. It lives for as long as the recorder was behind on `>`, and one crashes for each notice. The stream of all topics is gone.
While the recorder lacked a publisher whose topics it never knew, each recorded topic of state gets made-up siblings, one for each token, up to 4,096. Any wildcard that selects the topic selects one of them.

Wrong guess: that such a stand-in with no state leaves watches fresh. Other publishers sight it, so it does not, and `get` would have failed for a window after each played crash. So it is left out where the death of a known publisher explains `Behind`. A second doubt within that window shows only once the dead one is given up.

**Test.** `no_open_watch_is_fresh_while_a_keeper_did_not_answer_…`, `a_narrower_watch_is_not_complete_…`, `desks_get_a_notice_for_the_unnamed_topics_…`, and the random histories of `a_replay_of_publishers_that_did_not_answer_…`. The judge of all histories now checks both notices.

**Cost.** Each notice for `>` holds a replay up for 0.35 s, and reaches desks up to 2 s late. They are behind on `>` meanwhile.
