# At the cheapest price, late wake-ups hold a publisher below its own feed

Status: partly fixed

**Found by:** the scene `dealt-state` of `outside/`, on six cores of a busy machine.

**How it shows.** Healthy watchers are told `Stale`, truly, for ten seconds and more (`fresh-untold`, 250,000 to 1,230,000 times in four runs of five). Quiet streams are grey too, since heartbeats vouch only for what has been sent.
A publisher with no fault, on a core that was half idle, sent 0.6 of its feed to every desk. What it holds back is lost if it crashes.

**Cause.** Desks with full cores make the lanes cheapest. Wake-ups that are 5 to 30 ms late then count as fits, and the pacer's rate becomes the usual one times the share of time that it runs: 100 kB/s for a feed of 355.
The lost time is made up at that lowered rate, so any share under about a half falls behind, by up to a window.

**Test.** `a_gentle_publisher_whose_wake_ups_are_all_a_little_late_keeps_up`, which failed without the fix.

**Fix.** Stops of under a heartbeat are not fits, unless the backlog of a long stop is being sent. That case is still open.

**Cost.** A full link may get bursts of up to 50 ms of a feed.

**Tried.** To ignore stops whose messages fit in the bucket gave 398 `fresh-untold` against 1,100,867, in one real run each. But the simulated
`fits_for_most_of_a_window_behind_a_short_queue_lose_nothing` and `a_publisher_that_runs_in_fits_does_not_overflow_a_minoritys_link` then lose messages. So they do if all stops of under a heartbeat are ignored.
