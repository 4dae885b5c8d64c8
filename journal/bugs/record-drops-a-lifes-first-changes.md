# A recording lacks the first changes of each life of a publisher, and ends well

Status: fixed

**Found by:** a tester of the operator's tools, on real processes.

**How it showed.** With no fault, the file lacked the first 10 of 50 changes of a `put --follow`. After a cut of 1 s over a restart it lacked 19, and over two restarts a whole life. `record` gave 0, and a `sub` beside it had them all.

**Cause.** Only the watcher's updates were written. A watcher is given what came before it was in step as a sum, and passes over a life whose successor is complete. The recorder's subscriber had those changes, and they were thrown away.

**Fix.** They are written as `early` lines, for each stream whose first change the recorder saw. `replay --onto` publishes them in order, and then the differences from the recorded state. A loss that only the watcher had now also gives 3.

**Test.** `a_recording_has_the_first_changes_of_each_life`, `a_replay_onto_a_bus_plays_them_once_and_in_order`.

**Cost.** A new kind of line. A life that begins during a recording has its load in the file twice, as changes and as a state.

**Attacked by someone else:** on real processes at 8ee4236. In 22 recordings of busy restarts, with pauses, cuts, 20% loss or no fault, no change was missing, and 30 random recordings that were replayed `--from` chosen lines ended on the right state. Three faults showed. A printed replay can step back and end on an old value, since it prints late `early` lines as ordinary ones (6 runs of 13 ended so). A replay `--onto` from within a life's load keeps it stale for good, if the recorder was behind at its last early change (3 of 3). Both are new with this fix. And the elder twin's changes are still left out, with 0 (4 of 4).
