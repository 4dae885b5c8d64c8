# A desk that polls once a second loses messages after a long cut

Status: partly fixed

**Since [the standby thread](../standby-thread.md),** this is true only of a process that is stopped as a whole, and no longer of an application that sleeps.

**How it shows.** On the fake clock, a desk is cut off for 4 s from a feed of 3,000 messages a second, and then polls once a second. It gets loss notices, though its link and core had room. At two polls a second it did in one run of four, and at three in none of four. A real desk that ran for 2 ms in every 300 had 2,500 messages of 33,000 after 8 s.

**Cause.** It fetches, and its lease grows, only when it is polled. Each fetch has credit for 75 ms. The window's edge reaches the debt before the lease is large enough.

**Fix.** A desk whose last two absences were over 200 ms has credit for the shorter, up to an eighth of the window, and measures what arrived over as long. It keeps off the shadows, where its place would lapse.

**Test.** `a_desk_that_polls_once_or_twice_a_second_loses_nothing`. On real processes (`polls-after-a-cut`, one run) nothing is lost, where it was over 30,000 messages.

**Second fix.** Each lost packet cost another poll, so at 2% loss it stayed about two polls behind. Now [a poll stays for the repair](a-sleep-outlasts-the-socket.md), and one that polls until a batch is empty is never more than one sleep behind:
`a_desk_that_sleeps_for_a_second_on_a_lossy_path_stays_within_about_a_second_of_the_feed`. The healthy desks of `polls-after-a-cut` now have a p99.9 of 4 ms (real, one run).

**Left.** A process that is let run for only a millisecond each second cannot stay. Of 30 draws on the fake clock, 6 end over a second behind and 3 lose messages after the cut (7 and 2 before): `a_desk_that_polls_once_a_second_catches_up` is expected to fail. [Desks that poll more often](desk-that-polls-by-frames.md) are mended.

**Cost.** One that dies is sent up to an eighth of a window at its lease.

**Attacked by someone else:** Real processes. In two runs of `polls-after-a-cut` nothing was lost, though the healthy desks had a p99.9 of 70 ms. `seldom-polls` passed ([runs](../outside-runs.md)).

**Checked by someone else, after the thread.** It is right that no thread helps a stopped process. But this test's socket is enlarged, so what it asks is not shown to be impossible, and it rightly stays.
`a_process_that_runs_twice_a_second_is_under_five_seconds_late_with_large_restarts` passed on f6e956b under another name, so that is a delay which was traded for dropping two detectors.

**Since [the new recovery](../data-plane-status.md),** `a_process_that_runs_twice_a_second_is_under_five_seconds_late_with_large_restarts` passes unchanged, and no longer counts as an expected failure.
