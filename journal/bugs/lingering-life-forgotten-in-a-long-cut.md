# After a cut of over a minute, a rewind says nothing of a closed life that lingers

Status: fixed

**Found by:** a tester of the core, on real processes.

**How it showed.** With a window of 300 s and a cut of 65 s, a rewind got no message and no notice of a life that still answered, in 4 runs of 4.

**Cause.** A closed life was forgotten after a minute unheard, and its heartbeats refused from then on, whether or not it had left.

**Fix.** It is remembered until it has left too.

**Test.** `a_closed_life_that_lingers_through_a_cut_of_over_a_minute_is_still_reached_by_a_rewind`.

**Cost.** None.

**Attacked by someone else:** On real processes with a window of 300 s, three desks were cut off for 66 s, and rewound near the end of the cut or up to 4 s after it. Each had all 20 messages (one run).
