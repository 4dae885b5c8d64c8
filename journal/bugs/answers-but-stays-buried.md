# A life that was taken for dead and still answers leaves a later subscription looking current

Status: fixed

**Found by:** the random model (seed 11001045).

**How it showed.** A publisher was replaced while a desk could not hear it. Then all but its heartbeats reached the desk again. A new subscription got none of its messages, and no `Behind`.

**Cause.** Only a heartbeat lets such a life back in. But any answer to a knock counted it as found, which ended the [doubt that other publishers raise](taken-for-dead-and-lives-on.md). A desk with `peers` never had that doubt.

**Fix.** It is not found while it is shut out of a subscription. And its own answers to the desk's nonce put `>` behind, until it has its notice or has been unheard for a window.

**Test.** `a_replaced_epoch_that_answers_but_sends_no_heartbeats_keeps_a_later_subscription_behind`.

**Attacked by someone else:** real processes. A buried life that is heard again after its close raises no doubt. If its successor has restarted meanwhile, a later subscription gets no message and no `Behind`, and a notice only if a witness outlives that life.
