# Desks that start together call a live publisher silent

Status: open

**Found by:** large world 6025838000007, simulated at full size.

**How it showed.** 615 desks started together, and 0.4 s later there were about a thousand false `Silent` notices, before any message was published.

**Cause.** Not traced. Full queues drop some 600,000 packets a second meanwhile. Each of nine publishers has 511 topics to name and a port of 184 Mbit/s, so its answers probably crowd out its heartbeats or each other.

**Fix.** None was tried, for want of time.

**Test.** `a_crowd_that_starts_together_calls_no_publisher_silent` is expected to fail.
