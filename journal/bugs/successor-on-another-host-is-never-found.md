# If multicast fails just after a close, a successor on another host is never found

Status: fixed

**Found by:** a tester of the fixes for closes and restarts, on real processes

**How it showed.** A publisher closed and lingered, and then a desk's multicast failed. The successor ran on another host. The desk had none of its 80 messages, no `NewEpoch` and no loss notice (4 of 4). It was `Deaf`, and in the end `Current`.

**Cause.** A closed life was knocked at, but sent no Hello. So the desk never asked for copies of the heartbeats that named the successor.

**Fix.** While a closed life lingers and its multicast is missing, the desk asks it for copies as it would any other. On real processes the desk then had every message, in 3 runs of 3, and none was over 0.7 s old.

**Test.** `a_desk_whose_multicast_fails_after_a_close_finds_a_successor_on_another_host`.

**Cost.** Such a desk sends a Hello a second to each life that lingers, and is sent its heartbeats, within that life's `unicast_budget`.

**Attacked by someone else:** a chain of four lives on four hosts after multicast had failed, with and without a key, on real processes. Each of three desks that knew the first life got all four.
