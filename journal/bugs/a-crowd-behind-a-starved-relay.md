# A crowd behind a starved relay falls a window behind

Status: fixed where the crowd has 16 desks and an eighth of the audience, or more.

**Found by:** runs of 1,080 desks on many machines, and an outside test of recovery under overload, on real processes.

**How it showed.** Two feeds crossed a relay that stalled for half the time, and carried twice their load on average. Their 64 desks, which also lost 1% each, froze for about 10 s and lost up to 330 messages.

**Cause.** A stall outlasted the time for which desks leave a gap to its lane, so they fetched every hole. Fetches are answered uncoded, and a crowd's chance losses add up to most of the feed. The link then had no room left to pay the backlog.

**Fix.** Desks report long stalls in their NAKs. While a crowd does, lanes resend each run once and mend the rest by parity, and those desks wait for that. See [the design](../lanes-through-stalls.md).

**Test.** `a_crowd_behind_a_starved_relay_is_mended_by_its_lanes`, in `lab/lineside-sim/tests/virtual_machines.rs`.

**Cost.** One optional flag in NAKs, and one in heartbeats. A release that skips them is served as before. The design's entry has the costs in time and memory.
