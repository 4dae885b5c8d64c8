# A recording lacks the changes of an elder twin, and ends well

Status: fixed

**Found by:** a tester who attacked [an earlier fix](record-drops-a-lifes-first-changes.md), on real processes.

**How it showed.** A `sub` had 37 changes and the file 17.

**Cause.** The recorder took it that a watcher gives every change after its first state, but a watcher follows one life of a name.

**Fix.** The recorder keeps count of what its watcher gave, and writes every other change as an `early` line. `replay` gives 3 for a loss that only the watcher had, as `record` does.

**Test.** `a_recording_has_the_changes_of_an_elder_twin`.

**Cost.** `replay --onto` does not play these.
