# After 512 crashes, a rewind into a job that has just closed gets nothing, untold

Status: fixed

**Found by:** a tester of the core, on real processes.

**How it showed.** A desk had outlived 540 lives. A job published five messages and closed, and another publisher started. A rewind then brought no message and no notice, in 3 runs of 3. After 480 it brought all five.

**Cause.** A table that was over half full forgot first the lives of which nothing had been told, even one that still lingered, and never let a closed one in again.

**Fix.** One that lingers is kept until the table is nearly full. If it must go even so, the next rewind gets a notice for `>` of it.

**Test.** `hundreds_of_dead_lives_do_not_hide_one_that_lingers_from_a_rewind`, and the one after it, in `scenarios/epochs.rs`.

**Cost.** With some 900 lives lingering at once, a rewind is told of lives that had nothing for it. Only the first rewind is told.

**Attacked by someone else:** On real processes, the rewind after 540 crashes had all five messages (one run). A table full of lives that linger was not tried.
