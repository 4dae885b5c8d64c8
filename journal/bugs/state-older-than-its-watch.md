# A new watch calls a snapshot live that is older than the watch

Status: fixed

**How it showed.** In one of 4,000 random worlds, a key was live 279 ms after its topic had changed.

**Cause.** A stream's lag is never more than the age of its subscription, since nothing older is owed. But a subscription's start errs early, by as much as the publisher's clock is in doubt,
and any snapshot since that start will do. So the state could be older than the subscription, with the changes in between still to come.

**Fix.** The lag of state also counts from where its stream's cursor really is.

**Test.** `state_is_no_younger_for_its_subscription_having_begun_early`.

**Attacked by someone else:** 100 `storms` worlds with faults about four times as often, and up to 150 ms of jitter. Nothing old was called live.
