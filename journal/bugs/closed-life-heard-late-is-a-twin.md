# A closed life that is heard seconds late is announced after its successor, as its twin

Status: fixed

**Found by:** a review of [the fix for slow publishers](a-slow-publisher-is-never-followed.md), on the fake clock.

**How it showed.** All that a publisher sent came 6 s late. It closed, and another took its name. The desk told `NewEpoch` of the new life, and then `NameConflict` and `NewEpoch` of the old one.

**Cause.** A life that is heard late seems to have been born late, so the old one was taken for the younger. Only the elder had to be open for the two to be twins, and a life that lingers is alive.

**Fix.** Each must have been open after the other was born. The old life has then missed its turn, and its messages are named.

**Test.** `a_closed_life_that_is_heard_seconds_late_is_no_twin_of_its_successor`. Of 192 other mixes of delay, close and crash, three failed before, and none after.

**Cost.** None known.

**Attacked by someone else:** real processes: four runs of twelve short, overlapping lives of one name, at desks that poll up to 300 ms apart. No life was out of turn. A delay of seconds was not tried.
