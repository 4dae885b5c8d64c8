# A desk that was frozen with its clock takes a restart for twins

Status: fixed

**Found by:** an outside test of the core, on real processes.

**How it showed.** The desk stood still for 5 s, in which its publisher restarted. It told a false `NameConflict`, and delivered the new epoch before the old one's open `Loss`.

**Cause.** The old epoch's last sign of life was timed before the freeze, and the new one's birth after it. The two then seemed to overlap.

**Fix.** A birth is compared in the other epoch's time: it is moved later by the freeze, if that one has not answered since. Two epochs are called twins only once the new one has waited for its elders, since the publisher that shows the freeze may be heard after it.

**Test.** `a_desk_that_was_frozen_with_its_clock_does_not_take_a_restart_for_twins`.

**Cost.** None.
