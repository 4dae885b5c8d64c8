# A replay onto a bus gives `NameConflict` where the recording has only a restart

Status: fixed

**Found by:** a tester of the operator's tools, on real processes.

**How it showed.** At `--speed 10` and `max`, 11 or 12 of 12 lives had one. A test shows it at any speed.

**Cause.** An actor was closed on a thread of its own, which raced its successor's opening. And a life's last change of state may be recorded after its successor's `NewEpoch`, so that it had to stay open.

**Fix.** An actor is closed before the next line is played. Lines wait while a life that has ended plays its last ones, unless the recording itself has a `NameConflict` for either.
That left lives so close that in 3 replays of 14 a desk took them out of turn. So a life now begins 25 ms after the last of its name, at least.

**Test.** `a_replay_does_not_turn_restarts_into_twins` and `at_any_speed_it_leaves_time_between_the_lives_of_one_name`. Forty real replays of 12 lives at `max` then had all in turn, and no conflict.

**Cost.** At such a restart, other lines are late by as much as the recorder's watcher and subscriber were apart. A replay plays at most 40 lives of one name in a second.

**Attacked by someone else:** recordings of short lives with state and plain messages, replayed at speeds 1 and 10, on real processes. The last state always came. But if the recorder had been paused over several lives, the replay made twins (8 of 8), and twice mixed their messages. Its watcher skips to the last life while its subscriber is still at an earlier one.
