# A life that comes back after its close passes for current on topics that the desk never heard of

Status: fixed

**Found by:** the random model (seed 9431440).

**How it showed.** A publisher was cut off, taken for dead, declared a topic and closed. When it was heard again the desk said `Back`, and did not warn of the topic whose messages it lacked.

**Cause.** The number of topics in a heartbeat was ignored while its life was taken for dead. It was let back in between two heartbeats, and one that has closed is not suspected of new topics.

**Fix.** That number is always taken.

**Test.** `a_replaced_epoch_that_closed_while_cut_off_does_not_pass_for_current_as_it_returns`.

**Attacked by someone else:** 72 random worlds of restarts, failovers and cuts on real processes. The fix held. But a rewind into a replaced life that lingers said nothing of a topic that it had declared in the cut.
