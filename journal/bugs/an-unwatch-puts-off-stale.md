# Ending one watch put off `Stale` in another

Status: fixed

**Found by:** the random storms of `lineside-state`, in 2 seeds of 150, once the standby thread had made the queue of updates deep.

**How it showed.** On the fake clock, a slow application ended a watch and began another. It was given `InStep` for an epoch that had been dead for 1.6 s, with no `Stale`.

**Cause.** Waiting updates are numbered, and a new stream's `Stale` is held until the application has reached the stream's first update. Withdrawing a watch's updates left the position too low, so that point came late.

**Fix.** A withdrawal renumbers everything that refers to the queue. Merely raising the position would have made waiting changes seem younger than they are.

**Test.** `a_slow_application_that_ends_a_watch_is_still_told_stale_in_another`. 360 fresh seeds pass.
