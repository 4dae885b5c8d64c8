# A snapshot of a life that has closed holds up the next life

Status: fixed

**How it showed.** A desk on a slow link was fetching 5 MB of state when its publisher was restarted. It showed nothing of the new life until it had all of the old one's.

**Cause.** A closed epoch ends only when its snapshots have come, and its successor waits for that. A close that lingers for the window made this long.

**Fix.** The snapshots of a closed life are given up as soon as another of its name is heard. Its changes are still delivered.

**Test.** `a_snapshot_of_a_life_that_has_closed_does_not_hold_up_the_next`.

**Attacked by someone else:** 40 worlds of up to three restarts in a row, with lives that overlap, pauses and loss, during a fetch of 5 MB. The last life was always shown within 1.5 s.
