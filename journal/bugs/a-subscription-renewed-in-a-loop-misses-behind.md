# A subscription that is renewed within a batch misses its `Behind`

Status: fixed

**Found by:** an outside test of the clients (`outside/finds/clients/a-subscription-renewed-in-a-loop-misses-behind.py`)

**How it showed.** A Python loop that was 2 s behind dropped a topic and subscribed to it again. Fifty old messages then came with no `Behind`.

**Cause.** A batch remembers until when no topic can fall behind. A new subscription did not reset that time.

**Fix.** Every change to the subscriptions does.

**Cost.** None.

**Test.** `a_topic_that_is_subscribed_to_again_within_a_batch_is_behind_before_its_next_old_message`.
