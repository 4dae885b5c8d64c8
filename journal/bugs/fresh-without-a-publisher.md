# A watch is complete and fresh without a live publisher that does not answer

Status: fixed

**How it showed.** A box that could send and not receive had a signal at danger. After a second a watch of `signal.>` was complete and fresh without it, and `get` printed the rest as the whole.
So it was when a box with no matching topic was cut off and then declared one.

**Cause.** A publisher that had not named its topics in a second counted as unheard, so that it could not hold up every watch. One that was silent counted only if it had a stream.

**Fix.** Both count in `is_fresh` and `lag`, as they do in `Behind` of `>`: the first while it is heard, the second for a window or until `forget`. A watch that lists its publishers, or names one topic that
it has, is judged without them. `Synced` still comes, and names only those that it covers, since otherwise recorded heartbeats could keep it away for ever.

A publisher of which no datagram has ever come stays unknown. The desk reads the same bytes whether or not it exists, so only `watch_expecting` can tell.

**Test.** `a_watch_is_not_fresh_while_a_publisher_that_may_have_its_topics_is_heard_and_never_answers`, `a_publisher_that_is_cut_off_may_have_new_topics_for_a_window_or_until_it_is_forgotten`.

**Cost.** `get` with a wildcard and no `--expect` fails while any publisher of state is heard and does not answer.

**Attacked by someone else:** In 150 random fake-clock scenes, with pauses, cuts, deaf publishers, new topics, slow screens and watches begun again, no complete and fresh watch lacked a change that was 300 ms old. Both publishers had been met before the faults.
