# A pattern that is dropped during a pause misses a dead publisher's new topic

Status: fixed

**How it showed.** In one random world of 5,000, a desk was stopped while a publisher declared a topic, published on it and crashed. The desk had dropped its pattern meanwhile, and got no notice.

**Cause.** The notice for `>` counted the subscriptions that had ended since the last heartbeat was *read*. That heartbeat had waited in the socket, and was read after the drop.

**Fix.** It counts those that have ended since the heartbeat was sent.

**Test.** `a_dead_epoch_is_named_for_a_pattern_that_was_dropped_while_its_old_heartbeats_waited_in_the_socket`.

**Attacked by someone else:** pauses of up to 25 s, with and without a cut, and publishers that crashed, closed or restarted. It held.
