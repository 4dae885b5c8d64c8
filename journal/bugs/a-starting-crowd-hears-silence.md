# Desks that start together call a live publisher silent

Status: fixed

**Found by:** large world 6025838000007, simulated at full size.

**How it showed.** 615 desks started together, and 0.4 s later there were about a thousand false `Silent` notices, before any message was published.

**Cause.** The end of the multicast list of names overflowed the publisher's queue, so every desk asked for it, and was sent many pages of its own. Those overflowed the queue too, and a desk whose requests go unanswered for 350 ms calls the publisher silent. Heartbeats were not the trouble.

**Fix.** When sixteen desks ask between two heartbeats, the next is followed by three pages for all, from the first name that any lacks. Answers pause for 10 ms before it, so that the queue has room (`publisher/presence/replies.rs`).

**Result.** Simulated, with 100 and 300 desks: false notices in 20 draws of 20, and now in none of 30 fresh ones. The large world was not run again.

**Test.** `a_crowd_that_starts_together_calls_no_publisher_silent`, in the simulator's `strained.rs`.

**Cost.** While a crowd asks, an answer can be 10 ms later, and every desk hears up to 60 more packets a second from that publisher.

**Attacked by someone else:** Real processes on full cores: 30 desks started together beside 1,500 topics, behind 20 Mbit/s with a queue of 5 ms. Of two runs, one had no false `Silent` and one had four, which the cores may explain.
