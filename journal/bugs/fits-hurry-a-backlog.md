# A publisher that runs in fits after a long pause sends its backlog faster than desks can take it

Status: partly fixed

**How it shows.** Simulated: a publisher of 50,000 messages a second pauses for 1.4 s of a window of 2, and then runs for 15 ms in every 100. Two desks behind a link of 0.8 Gbit/s lose 82,000 to 98,000 messages
between them, with notices, in each of 7 draws. With a window of 10 s, a pause of 7 s and a link with 1.7 times the room, two lose 39,000 to 66,000. On wide links, two desks that can take 1.3 times the feed lose 7,000 to 33,000.
The mend for [a backlog that never shrank](fits-after-a-long-pause.md) brought this: without it, none of those draws loses anything.

That mend traded one loss for another. Of 400 random workloads with a pause and then fits, one draw each, 15 that had lost nothing now lose over 1,000 messages, and 8 that had lost over 1,000 now lose nothing.
The total is the same to 1%. Eight of the 15 were found to lose in each of 6 more draws, after pauses of 0.5 to 0.7 of the window. Five of the 8 that gained did so in each of 6 more, by up to 350,000 messages.

**Cause.** From the code, and the timeline of the first case: each fit raises the throttle's `usual` rate, which never falls, until a listener's strain is heard. The bursts then overflow the link or the desks' sockets.
What they drop is nearly a window old, and expires before it is fetched.

**Fix.** The measure shrinks only until the backlog need not grow, so the throttle is no quicker than it would have become by itself. Of 400 fresh workloads (simulated, one draw each, against no mend at all),
7 newly lose 105,000 messages in all, and 8 stop losing 271,000. The mend is kept, since the old bug was worse, and needed neither a narrow link nor a busy desk.

**Tests.** `fits_after_a_long_pause_do_not_overflow_a_link`, in the simulator's `strained.rs`. `nor_do_those_fits_swamp_busy_desks` has passed since [busy desks go on reading](busy-desks-catch-up-slowly.md).

**Attacked by someone else:** The mended test's workload lost nothing in 18 fresh draws, half with other rates, audiences or buffers (simulated). Of 120 fresh random workloads, one draw each, three lost 8,000 to 13,000 messages where an earlier build lost none, and three stopped losing, by up to 1,600. So the trade remains.

**Later.** On real processes twelve desks behind a link with 1.7 times the room still lost about 200,000 messages (`fits-narrow`). The throttle's measure of the usual rate is now the true mean, which does not grow in fits.
It lasts through further stops, and spreads exactly the time that each stop lost over the next fit. [Its speed follows the votes more closely](a-pause-swamps-a-minority.md) too. `nor_does_it_overflow_a_narrow_link_in_fits` shows it, and that scene lost nothing in two real runs.
Busy desks still lost messages, because each mended hole overflowed their sockets again. That has been [mended](busy-desks-catch-up-slowly.md).

With a window of 2 s the throttle could also keep a message for 1.8 s, and one stop then used up the time to repair it. Two desks at 1% loss lost up to 19 messages, in 17 simulated draws of 20.
It now makes room for others only while 400 ms are left, and none of 40 draws loses (`nor_do_fits_on_a_lossy_link`). In 280 worlds with a pause of up to 0.72 windows, most with fits, no desk without a fault loses.

**Left.** After a pause of 0.9 to 2.5 windows, desks that can take 1.25 to 2 times the feed lose messages in 54 simulated worlds of 60. What was owed is published at once, so in many no bus could pass; those were not told apart.
`nor_does_a_pause_of_a_whole_window` has one that could, and is expected to fail. Busy desks are also seconds late after a shorter pause, which is [the throttle's cost](a-pause-swamps-a-minority.md).

**Attacked by someone else:** On real processes, after the later mend, `fits-narrow` and `fits-busy` each passed twice, and lost nothing ([runs](../outside-runs.md)).

**Attacked by someone else:** With processes not pinned to cores, and those shared, every healthy desk lost messages in `fits-narrow` in five runs of five: 86,000 to 140,000 in all. Two were after [the last change to the throttle](a-backlog-expires-unsent.md), and three on two builds before it. The cause was not traced.
