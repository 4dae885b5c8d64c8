# A publisher that runs in fits after a long pause sends its backlog faster than desks can take it

Status: fixed

**How it shows.** Simulated: a publisher of 50,000 messages a second pauses for 1.4 s of a window of 2, and then runs for 15 ms in every 100. Two desks behind a link of 0.8 Gbit/s lose 82,000 to 98,000 messages
between them, with notices, in each of 7 draws. With a window of 10 s, a pause of 7 s and a link with 1.7 times the room, two lose 39,000 to 66,000. On wide links, two desks that can take 1.3 times the feed lose 7,000 to 33,000.
The mend for [a backlog that never shrank](fits-after-a-long-pause.md) brought this: without it, none of those draws loses anything.

That mend traded one loss for another. Of 400 random workloads with a pause and then fits, one draw each, 15 that had lost nothing now lose over 1,000 messages, and 8 that had lost over 1,000 now lose nothing.
The total is the same to 1%. Eight of the 15 were found to lose in each of 6 more draws, after pauses of 0.5 to 0.7 of the window. Five of the 8 that gained did so in each of 6 more, by up to 350,000 messages.

**Cause.** From the code, and the timeline of the first case: each fit raises the throttle's `usual` rate, which never falls, until a listener's strain is heard. The bursts then overflow the link or the desks' sockets.
What they drop is nearly a window old, and expires before it is fetched.

**Fix.** The measure shrinks only until the backlog need not grow, so the throttle is no quicker than it would have become by itself. Of 400 fresh workloads (simulated, one draw each, against no mend at all),
7 newly lose 105,000 messages in all, and 8 stop losing 271,000. The mend is kept, since the old bug was worse, and needed neither a narrow link nor a busy desk.

**Tests.** `fits_after_a_long_pause_do_not_overflow_a_link`, in the simulator's `strained.rs`. `a_publisher_that_runs_in_fits_does_not_swamp_busy_desks` has passed since [busy desks go on reading](busy-desks-catch-up-slowly.md).

**Attacked by someone else:** The mended test's workload lost nothing in 18 fresh draws, half with other rates, audiences or buffers (simulated). Of 120 fresh random workloads, one draw each, three lost 8,000 to 13,000 messages where an earlier build lost none, and three stopped losing, by up to 1,600. So the trade remains.

**Later.** On real processes twelve desks behind a link with 1.7 times the room still lost about 200,000 messages (`fits-narrow`). The throttle's measure of the usual rate is now the true mean, which does not grow in fits.
It lasts through further stops, and spreads exactly the time that each stop lost over the next fit. [Its speed follows the votes more closely](a-pause-swamps-a-minority.md) too. `a_publisher_that_runs_in_fits_does_not_overflow_a_narrow_link_with_its_backlog` shows it, and that scene lost nothing in two real runs.
Busy desks still lost messages, because each mended hole overflowed their sockets again. That has been [mended](busy-desks-catch-up-slowly.md).

With a window of 2 s the throttle could also keep a message for 1.8 s, and one stop then used up the time to repair it. Two desks at 1% loss lost up to 19 messages, in 17 simulated draws of 20.
It now makes room for others only while 400 ms are left, and none of 40 draws loses (`a_publisher_that_runs_in_fits_costs_desks_on_a_lossy_link_no_message`). In 280 worlds with a pause of up to 0.72 windows, most with fits, no desk without a fault loses.

**Left.** After a pause of 0.9 to 2.5 windows, desks that can take 1.25 to 2 times the feed lose messages in 54 simulated worlds of 60. What was owed is published at once, so in many no bus could pass; those were not told apart.
`nor_does_a_pause_of_a_whole_window` has one that could, and is expected to fail. Busy desks are also seconds late after a shorter pause, which is [the throttle's cost](a-pause-swamps-a-minority.md).

**Attacked by someone else:** On real processes, after the later mend, `fits-narrow` and `fits-busy` each passed twice, and lost nothing ([runs](../outside-runs.md)).

**Attacked by someone else:** With processes not pinned to cores, and those shared, every healthy desk lost messages in `fits-narrow` in five runs of five: 86,000 to 140,000 in all. Two were after [the last change to the throttle](a-backlog-expires-unsent.md), and three on two builds before it. The cause was not traced.

## Traced on real processes

**Cause.** In the fits, that scene's link can take about 0.6 of the feed, and the throttle means to send 0.5. It went by the last stop and the last fit alone. A wait of a few milliseconds for a core then wiped out what a stop
of 84 ms had left owing, so that the speed fell to 0.3, or passed for a whole fit, so that the next stop's messages left at once and overflowed the link. The pause's messages expire together, and some were not out in time.
The simulator's fits had been even. With such waits added it loses too.

Three more things were found. An application that woke before the driver had up to 256 packets filled before the stop was noticed, and they left together. A wait for a core just before the pause had 200 ms of the backlog sent at once.
And in fits a minority could not slow the backlog below the feed's rate, which is then several times what its link can take.

**Fix.** The throttle goes by the last few fits (`publisher/live/fits.rs`), and leaves out the pause itself. `publish` notices a stop too. Once a quorum has been swamped, the least speed in fits is that which would be
the usual least while the publisher runs, down to half of the feed, and only while the messages have time.

**Test.** `a_publisher_whose_fits_are_cut_in_two_by_waits_for_a_core_costs_desks_no_message` and `a_publisher_that_runs_in_fits_does_not_overflow_a_minoritys_link`, in the simulator's `strained.rs`, and `a_stopped_publisher_does_not_swamp_desks_if_its_application_wakes_before_its_driver`. Leaving out the pause itself has no test of its own.

**Result.** Real, `fits-narrow` unpinned on four full cores: two runs of two lost 37,000 and 97,000 messages before, and none of six lost any after. The oldest message was still 9.7 s old in the one that was traced.
Simulated, of 120 fresh worlds with a pause and fits, 21 lost 234,000 messages before, and 12 lose 40,000 now; one of those lost nothing before. Of 60 with a pause alone, 6 lost 1,600, and 4 lose 173.

**Cost.** While a publisher runs in fits after a pause, two desks that begin to lose messages can hold all others to half of the feed, for up to twice the pause's length. In 120 simulated worlds with two such desks, no other lost a message.

**Tried.** To send the pause's messages at the steadiest speed that gets them out in time, and not slowly at first: 78,000 were lost in 200 simulated worlds, against 62,000. To let the speed fall further, or rise more slowly, changed little.

**Left.** Leases see a queue in every fit, and mend next to nothing until the fits are over. If those last for most of a window, holes expire: `nor_do_fits_for_most_of_a_window_behind_a_short_queue` is expected to fail.

**Attacked by someone else:** Simulated, 97 fresh draws of a pause and fits beside narrow desks, before and after: wide desks lost nothing that they had not. In one world they were 0.8 s late where they had been 0.3 s, in 7 seeds of 8. On real processes that world showed no clear change: up to 0.74 s against 0.68 s, in three runs each. The scenes `fits-*` were not run again.

## The window begins at first sending

Both expected failures pass since [no message can expire unsent](../back-pressure.md), as `a_publishers_pause_of_a_whole_window_loses_nothing_behind_a_narrow_link` and `fits_for_most_of_a_window_behind_a_short_queue_lose_nothing`.
The random worlds and real scenes above were not run again.
