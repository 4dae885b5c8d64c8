# After a long pause a desk crawls on an idle network, and loses messages

Status: fixed

**Found by:** the random model (seed 9430713).

**How it showed.** A desk was paused for 39 s. It then fetched 8 KB a second on an empty path, and messages expired (fake clock).

**Cause.** Its clock ran fast, so packets now seemed to take 18 ms longer, which passed for a queue. The allowance for drift was made at each step, but not for one in which the desk had been stopped.

**Fix.** It is made for every step.

**Test.** `what_clocks_drift_apart_in_a_long_pause_is_not_taken_for_a_queue`.

**Cost.** A real queue that stands as a desk resumes seems shorter by up to 0.5 ms for each second of the pause, until a quicker packet comes.
