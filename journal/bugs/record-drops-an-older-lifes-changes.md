# A recording lacks the changes that were made while it fetched the state

Status: fixed

**Found by:** a tester of the operator's tools, on real processes.

**How it showed.** With no fault and 500,000 keys, the first 2 to 4 s of changes were missing, and `record` gave 0. So were all of an elder twin's, if both were older than the recording.

**Cause.** Changes of a life that was older than the recording were kept only after the watcher's first `in_step`.

**Fix.** Every change that the watcher does not give is an `early` line, unless it came by `--rewind`.

**Test.** `a_recording_has_the_changes_of_an_elder_twin_if_both_twins_began_before_it`.

**Cost.** Most recordings of changing state now begin with a few `early` lines. Builds from before such lines call those files damaged.

**Attacked by someone else:** On real processes the four first cases lacked nothing, in one run each. In ten random runs with faults, five of them with `--rewind`, the file and its replays had the right state.
