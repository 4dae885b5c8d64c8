# A desk that polls once a second loses messages after a long cut

Status: partly fixed

**How it shows.** On the fake clock, a desk is cut off for 4 s from a feed of 3,000 messages a second, and then polls once a second. It gets loss notices, though its link and core had room. At two polls a second it did in one run of four, and at three in none of four. A real desk that ran for 2 ms in every 300 had 2,500 messages of 33,000 after 8 s.

**Cause.** It fetches, and its lease grows, only when it is polled. Each fetch has credit for 75 ms. The window's edge reaches the debt before the lease is large enough.

**Fix.** A desk whose last two absences were over 200 ms has credit for the shorter, up to an eighth of the window, and measures what arrived over as long. It keeps off the shadows, where its place would lapse.

**Test.** `a_desk_that_polls_once_or_twice_a_second_loses_nothing`. On real processes (`polls-after-a-cut`, one run) nothing is lost, where it was over 30,000 messages.

**Left.** Each lost packet costs another poll, so at 2% loss it stays about two polls behind: `a_desk_that_polls_once_a_second_catches_up` is expected to fail. [Desks that poll more often](desk-that-polls-by-frames.md) are mended.

**Cost.** One that dies is sent up to an eighth of a window at its lease.

**Attacked by someone else:** Real processes. In two runs of `polls-after-a-cut` nothing was lost, though the healthy desks had a p99.9 of 70 ms. `seldom-polls` passed ([runs](../outside-runs.md)).
