# A new desk is alarmed for a life that died before it began

Status: fixed

**Found by:** the swarm (seed 1073000001033128), in the simulator.

**How it showed.** A desk started 105 ms after a publisher had crashed. It was `Behind` on `>` for 2.8 s, and then had the open notice for that life, of which it was owed nothing. 19 draws of 20 fail. None of 12 did on ec06b6e.

**Cause.** A witness names a life for 300 ms after it last heard it, so the desk heard of this one. The witness later counted its end, and crashed 0.1 s afterwards, before the desk had asked when that was.
The desk cannot then know that it was owed nothing, and [says so](the-last-witness-dies.md). No mend was tried.

**Test.** `a_life_that_died_before_a_desk_began_raises_no_alarm_though_its_witness_crashes`, in `lineside-sim/tests/swarm.rs` (an expected failure at the time).

**Attacked by someone else:** not yet

**In the end.** A heartbeat now says when its last end was, so a desk that began later need not ask. That alone left a draw failing, presumably as the witness died before its count of the end was heard. So a sighting also says how old it is, and one from before the desk began is owed no notice. The test passes, on all its 12 draws.

**That, checked by someone else:** the test's body is unchanged, and it passes.
