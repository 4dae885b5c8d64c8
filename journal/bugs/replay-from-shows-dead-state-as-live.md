# A replay from after a death shows the dead publisher's state as live at first

Status: fixed

**Found by:** a tester of the operator's tools, on real processes.

**How it showed.** With `replay --from --onto`, a waiting `get` gave 0 and the last value of a publisher that had been killed or paused 4 s before: 10 runs of 10. A watcher was told `Stale` only after the keys. It was left over from [an earlier bug](replay-shows-dead-state-as-live.md).

**Cause.** An actor was complete as soon as it had put its keys. The notices of that moment were played after those, and a doubt takes `behind_after` to show.

**Fix.** One place makes an actor complete. It does so only after all the lines of the first state, and once any doubt shows. A load waits for that as a change does. No real run of 15 then showed it.

**Test.** `a_replay_that_begins_after_a_publishers_death_never_shows_its_state_as_live`.

**Cost.** A life that becomes complete while in doubt holds the replay up by `behind_after`. Those of the first state wait together.

**Attacked by someone else:** In 54 real replays of random stretches of six recordings with kills, restarts, pauses and cuts, no desk ended with live state that the file had as stale, or was `Synced` on any; the build before the fix failed 18 of the same 54. The first case was right in 10 real runs of 10, and so were 12 with one dead publisher among twelve.
