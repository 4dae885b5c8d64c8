# One lost heartbeat puts a new routed publisher's topics behind

Status: fixed

**How it showed.** The test of a lossy router failed one run in five on an idle machine, with `Behind` and a lag just over 250 ms. It is meant to take several lost heartbeats in a row.

**Cause.** In a quiet start a publisher has no lanes, so only its heartbeats show a new message. They were 150 ms apart, and so one loss left 300 ms with no news.

**Fix.** They are 100 ms apart (`SLOW_BEAT`).

**Test.** `one_lost_heartbeat_does_not_put_a_new_publishers_topic_behind`, in `scenarios/routed.rs`.

**Cost.** Routers carry half as many heartbeats again during a quiet start: ten a second from each publisher.
