# A new subscription's first hole is given up as too old

Status: fixed

**Found by:** the swarm with `--retiring`

**How it showed.** A desk that had just started, with a `max_age` of 346 ms, named a message of 130 ms `TooOld` (simulated).

**Cause.** A hole was as old as the last thing that its stream had settled. For a new stream that is the publisher's birth.

**Fix.** It is no older than its subscription.

**Cost.** None.

**Test.** `a_new_subscriptions_first_message_is_not_given_up_while_it_can_only_be_young`.
