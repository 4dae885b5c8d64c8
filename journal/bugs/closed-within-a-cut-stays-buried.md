# A publisher that is replaced in a short cut, and closes before it ends, is ignored though it lingers

Status: fixed

**Found by:** a tester, on real processes.

**How it showed.** A standby started while a publisher was cut off for 3 s. That went on publishing, and closed. It was then heard for 10 s, but 250 messages were never delivered. A later subscription had a silent gap if no other publisher was left.

**Cause.** Only a heartbeat of an open life could show it to be a twin of its successor, and none had come.

**Fix.** `closed_at` is now an uptime at which the life was still open, as well as one after which it published nothing. So it shows the overlap too.

**Test.** `a_life_that_overlaps_its_successor_and_closes_within_a_cut_is_a_twin_and_is_delivered`.

**Attacked by someone else:** real processes. It holds with one standby. If that restarts before the cut ends, the closed life stays buried, and a subscription made in the cut is told nothing unless a witness outlives it.
