# A replay onto a bus gives `NameConflict` where the recording has only a restart

Status: fixed

**Found by:** a tester of the operator's tools, on real processes.

**How it showed.** In replays that were sped up. A test shows it at any speed.

**Cause.** An actor was closed on a thread of its own, which raced its successor's opening. And a life's last change of state may be recorded after its successor's `NewEpoch`, so that it had to stay open.

**Fix.** An actor is closed before the next line is played. Lines wait while a life that has ended plays its last ones, unless the recording itself has a `NameConflict` for either.

**Test.** `a_replay_does_not_turn_restarts_into_twins`.

**Cost.** At such a restart, other lines are late by as much as the recorder's watcher and subscriber were apart.
