# One host's waiting requests shut out other callers

Status: fixed

**Found by:** an outside test of the clients, on real processes.

**How it showed.** With `max_rate` at 1 MB a second and 480 requests of one host waiting, another host's took seconds or failed.

**Cause.** Answers to polls and hellos shared one queue, with no turns.

**Fix.** Hosts share that queue and take turns in it, as they do for requests and replies.

**Test.** `a_host_whose_polls_fill_a_slow_servers_rate_does_not_hold_up_another`.

**Cost.** None was seen.
