# A dropped name comes back, and its numbers skip

Status: fixed

**Found by:** the swarm with `--retiring`

**How it showed.** A desk that had had all that it was owed dropped a topic. 200 ms later it got notices and messages of that name again, with two numbers passed over among them (simulated).

**Cause.** The name had been retired and declared again just before the call. The desk knew only that the new topic was younger than its last heartbeat, so it took that up for the ended subscription. The old topic's last messages were then unwanted ones in the same stream.

**Fix.** A topic is also younger than any retirement that precedes it in the catalog.

**Cost.** None.

**Test.** The simulator's `a_dropped_names_next_topic_is_not_taken_up`.
