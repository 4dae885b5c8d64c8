# A replay crashes publishers that never crashed

Status: fixed

**Found by:** a tester of the operator's tools, on real processes.

**How it showed.** After a recorder had been cut off for longer than the window, `replay --onto` crashed every state publisher at its last change, and `--hold` kept nothing.

**Cause.** A window of silence is told as an epoch's end. Nothing took that back when the publisher was heard again.

**Fix.** An end counts only if the recording has no later `back` or `in_step` of that epoch.

**Test.** `a_replay_onto_a_bus_does_not_crash_a_publisher_that_came_back`.
