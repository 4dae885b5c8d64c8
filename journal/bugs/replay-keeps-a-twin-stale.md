# A replay keeps a publisher stale for good, if it came back after a standby had taken its name

Status: fixed

**Found by:** a tester of the operator's tools, on real processes.

**How it showed.** `get` failed for good on the training bus, where the recording had ended fresh.

**Cause.** Only `Back` ended the doubt of an open notice, and a life that returns as a twin has `NameConflict` instead.

**Fix.** That ends it too.

**Test.** `a_replay_onto_a_bus_lets_a_life_go_on_that_came_back_as_a_twin`.

**Cost.** None.

**Attacked by someone else:** on real processes at 8ee4236. It holds for a life's first time as a twin. If a standby takes its name a second time, the replay is still stale for good (3 of 3): `NameConflict` is told only once for each life.

**Mended since.** A later message or state of that life also ends the doubt, and the test has that case.
