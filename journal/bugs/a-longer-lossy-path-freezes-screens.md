# Screens freeze for seconds when a lossy path becomes longer

Status: fixed

**How it showed.** Simulated: two links lose 5% each, and the path becomes 20 ms longer. Nothing is full, yet healthy desks froze for 1.3 to 5.5 s in 10 draws of 10.

**Cause.** Delay with loss was taken for a full queue, and no more than 5% of loss could count as usual. So the cuts never ended. The gap that a cut had left counted as overflow too.

**Fix.** A desk remembers the loss from before the delay, and counts only what exceeds it. The gap after an absence is no overflow.

**Tests.** `a_lossy_path_that_becomes_longer_is_not_taken_for_a_full_queue`, and `a_path_that_has_become_longer_is_not_rationed_for_good`.

**Attacked by someone else:** Both workloads, each in 19 fresh draws, half with other rates, audiences or buffers, lost nothing and froze nobody for a second (simulated). But 15 of the 38 were `LATE`, with freezes of up to 0.7 s.
