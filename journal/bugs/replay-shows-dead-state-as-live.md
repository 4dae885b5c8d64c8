# A replay shows a dead publisher's state as live

Status: fixed

**How it showed.** With `replay --onto`, a publisher that was dead and not yet replaced had live keys.

**Cause.** The publisher that played it went on beating.

**Fix.** While the recording has it silent, or one of its topics stale, behind or out of date, its heartbeats vouch for no later time. It still serves its state, so a desk that starts then gets the last values, marked as stale.

**Test.** `a_replay_onto_a_bus_does_not_show_a_dead_publishers_state_as_live`, and the test after it.

**Cost.** One stale topic makes its publisher's other quiet topics stale in the replay too.

**Attacked by someone else:** Changes went on coming while the recording had their topic stale, and [the replay showed them as live](replay-shows-late-changes-as-live.md).
