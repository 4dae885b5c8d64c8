# At the cheapest price, late wake-ups hold a publisher below its own feed

Status: fixed, but for stops of over 50 ms

**Found by:** the scene `dealt-state` of `outside/`, on six cores of a busy machine.

**How it shows.** Healthy watchers are told `Stale`, truly, for ten seconds and more (`fresh-untold`, 250,000 to 1,230,000 times in four runs of five). Quiet streams are grey too, since heartbeats vouch only for what has been sent.
A publisher with no fault, on a core that was half idle, sent 0.6 of its feed to every desk. What it holds back is lost if it crashes.

**Cause.** Desks with full cores make the lanes cheapest. Wake-ups that are 5 to 30 ms late then count as fits, and the pacer's rate becomes the usual one times the share of time that it runs: 100 kB/s for a feed of 355.
The lost time is made up at that lowered rate, so any share under about a half falls behind, by up to a window.

**Fix.** While no recent stop is as long as a heartbeat, the publisher counts as running for 0.85 of the time at least. A backlog that hosts complain of then goes at 1.19 times the feed or more,
and with no backlog the stops are not fits at all. Desks behind a tight link keep the tenth of the time in which they pay their debts, which the trials below took from them.

**Tests.** `a_gentle_publisher_whose_wake_ups_are_all_a_little_late_keeps_up`, which was expected to fail, and `late_wake_ups_do_not_let_a_gentle_publishers_backlog_grow`.

**Cost.** A full link may get bursts of up to 50 ms of a feed.

**Why longer stops may still go below the feed.** A publisher that runs for 16 ms in 100 can keep up only at six times its rate, which a narrow link drops. With the same floor for all stops,
three of the twelve simulated tests of fits and backlogs lost messages. The same three did if the floor held until some desk had a debt.

**Tried.** To ignore stops whose messages fit in the bucket gave 398 `fresh-untold` against 1,100,867, in one real run each. But the simulated
`fits_for_most_of_a_window_behind_a_short_queue_lose_nothing` and `a_publisher_that_runs_in_fits_does_not_overflow_a_minoritys_link` then lose messages.
So they do if all stops of under a heartbeat are ignored, and that left 145,009 in a real run. To ignore those only when no long stop is being made up passes the twelve simulated tests of fits and the expected failure.
It left 483,727, since the scene's worst case is the backlog of a pause of 10.5 s. One run with no change had 67,958, so single runs show little.
