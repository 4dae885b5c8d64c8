# After a failover and back, a replay serves the old state as live

Status: fixed

**Found by:** a tester of the operator's tools, on real processes.

**How it showed.** A standby took a primary's name during a cut, and both got two changes. Once the primary was back, `get` on the replay's bus gave 0 and a signal at clear that was at danger.

**Cause.** A watcher that goes back to the elder records only how that differs from the younger. The elder's actor was loaded once, and never again.

**Fix.** At every `in_step` the actor's keys are brought to what the recording adds up to.

**Test.** `a_replay_gives_a_life_that_came_back_as_a_twin_the_state_that_it_had_by_then`.

**Cost.** `replay --onto` keeps another copy of the state.

**Attacked by someone else:** On real processes the first case passes. In 26 random runs of twins with cuts, pauses, closes and crashes, each replayed six ways, `get` never gave a wrong state. In the last 12, whose judge allowed for the time that twins are unsynced, it also never failed where the recording was live.
