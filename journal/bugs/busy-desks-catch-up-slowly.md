# Desks whose cores are busy take seconds to get over a short pause

Status: fixed

**Found by:** the real scene `busy-all-pause`.

**How it showed.** On real processes, 24 desks with 55% of their cores in use were current 3.7 s after a pause of 0.5 s, where 3.0 s is allowed. One run on a starved machine never recovered, and lost 35,048 messages.
Simulated, 12 desks that are 71% busy need 1.25 s, and were not current before the feed stopped, 6.5 s later.

**Cause.** When a hole was mended, all that was held behind it went to the application at once, and nothing was read until that had been taken. The socket overflowed meanwhile, which made the next hole.
The application then sat idle while that was fetched, and as much was held again. With a third of its time to spare it never got out of this.

**Fix.** While the application works through what was held, the sockets are read between its batches. What is held and what waits stay within what was held at first, so one that is too slow still stops the reading (`subscriber/streams/release.rs`).

**Test.** `busy_desks_get_over_a_short_pause` and `a_publisher_that_runs_in_fits_does_not_swamp_busy_desks` in the simulator, and `an_application_that_works_through_what_was_held_goes_on_reading` on real sockets.

**Result.** Simulated, those 12 desks are current in 2.1 s, and watchers in 2.5 to 3.3 s. In 100 fresh worlds of 25 s, with busy desks and a publisher that pauses and mostly then runs in fits, messages expired in 4 before and do in none.

**Cost.** A poll may read its sockets while events wait, once a millisecond at most. For an application that is too slow, such a queue of events can stay as long as it was at first, where it used to be worked off.

**Attacked by someone else:** Real processes on busy cores, four runs with applications from a little quicker than their feed to six times too slow, after a cut or with their requests dropped. Order and `Behind` held. In the two with a cut, an application that was too slow lost somewhat more than in two runs of the build before, which the cores may explain.

**Attacked by someone else:** On real processes, a desk that was too slow for a feed of empty messages grew by 2.8 MB a second with no bound, after one cut or at 1% loss (3 runs of 3), since the fix counted only payloads. With messages of 80 bytes it stayed at 8 MiB. Four slow desks with a cut, changing subscriptions and a crash broke no promise (one run).

**Later.** That is mended: each waiting event now counts a header too (`empty_messages_fill_the_room_of_a_release_too`).

On real processes, one run each, `busy-all-pause` now passes. In `long-pause-busy` nothing is lost, but desks are still 3.5 s late.

**Attacked by someone else:** On real processes, after that mend, the slow desk stayed at 11 MiB or less for 40 s: with empty messages after a cut and at 1% loss, and with messages of one byte after a cut (one run each). The build before reached 116 MiB.
