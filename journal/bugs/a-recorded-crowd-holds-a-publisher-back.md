# Without the key, a recording could keep a routed publisher's messages back for seconds

Status: fixed

**Found by:** an attack on [routed publishers' turns](busy-routed-publishers-start-together.md), on the fake clock.

**How it showed.** The first heartbeats of forty dead lives were played to a busy publisher as it started. It waited its turn behind them, and its messages took 6.8 s.

**Cause.** Any heartbeat of about its own age counted as a publisher that had started with it.

**Fix.** After its first second, only those count that have answered its nonce.

**Test.** `recordings_of_a_crowds_start_do_not_make_a_lone_routed_publisher_wait_its_turn`.

**Cost.** A real neighbour that it cannot reach by unicast is no longer given a turn. A recording can still cost the first second.
