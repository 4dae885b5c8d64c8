# A replay turns restarts into twins if the recorder was paused

Status: fixed

**Found by:** a tester of an earlier fix, on real processes.

**How it showed.** A desk had false `NameConflict`s in 8 replays of 8, and two lives' messages mixed in 2.

**Cause.** The recorder's watcher had gone straight to the last life, whose state was recorded before the earlier lives. A life waited only for one whose end had been played.

**Fix.** A life waits for all that the recorder's subscriber met before it, unless they were twins. At first a life that was only named in a notice waited too, for its own successor, which froze the replay: `a_life_that_was_only_named_does_not_end_its_successor_in_a_replay`.

**Test.** `a_replay_does_not_turn_restarts_into_twins_when_a_later_lifes_state_was_recorded_first`.

**Attacked by someone else:** restarts with pauses and cuts, on real processes. At `1484385`, a life that was named after its successor had begun held up every other publisher until the successor's last line, and then crashed that (3 runs of 3). At `2f90224` the same runs passed.
