# `sub` and `record` give 0 without a life that crashed within their cut

Status: fixed

**Found by:** a tester of the tools, on real processes.

**How it showed.** A job published and was killed while a desk was cut off. Stopped from 1.5 s before the cut's end to 0.25 s after it, both commands gave 0 and said nothing of the job, though a publisher that they heard had seen it end.

**Cause.** They stop when their lag is less than the time since they were told to. The first heartbeat after the cut brought it to nothing, before any end had been asked for.

**Fix.** `lag` reaches back over [a hush](fresh-just-after-a-cut.md) until the publishers have told of it.

**Then.** The same tester missed a *living* publisher that began in the cut, in 12 tries of 110 with another publisher on the desk's own host. That one was heard throughout, so there was no hush. Now each host's silence counts.

**Test.** `lag_reaches_back_over_a_cut_until_a_life_that_crashed_in_it_has_been_named`, `lag_reaches_back_over_a_cut_though_publishers_on_the_desks_side_were_heard_throughout` and `lag_does_not_reach_back_over_a_publishers_short_pause_if_two_other_hosts_were_heard` in `scenarios/epochs.rs`.

**Cost.** A command that is stopped within 1.3 s of a cut's end, or of a publisher's pause, waits for the rest of that time. If the cut outlasts the stop by over 0.7 s, it gives 3 though nothing may be missing.

**Attacked by someone else:** On real processes both commands gave the notice and 3 in 5 runs of 5, but still 0 and nothing with a publisher on the desk's own host (4 of 4). Where six short jobs start together every 5 s, `sub` gave 3 with no loss notice 10 to 34 s after a cut of 0.4 s, 8 times of 9.
Both have [since been mended](fresh-just-after-a-cut.md).

**Attacked by someone else:** After those mends, on real processes with a publisher on the desk's own host, `sub` and `record` told of the crashed life and gave 3 (2 runs). The case of a living publisher that began in the cut passed 30 times of 30.
