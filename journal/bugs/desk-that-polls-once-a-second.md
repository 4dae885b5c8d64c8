# A desk that polls once a second loses messages after a long cut

Status: open

**How it shows.** On the fake clock, a desk is cut off for 4 s from a feed of 3,000 messages a second, and then polls once a second. It gets loss notices, though its link and core had room. At two polls a second it did in one run of four, and at three in none of four. A real desk that ran for 2 ms in every 300 had 2,500 messages of 33,000 after 8 s.

**Cause.** It fetches, and its lease grows, only when it is polled. Each fetch has credit for 75 ms. The window's edge reaches the debt before the lease is large enough.

**Tried.** Credit for the whole time between two polls. With no loss two runs of four then passed, and with 2% loss none did, since each lost packet costs another poll. It was taken out.

**Test.** `a_desk_that_polls_once_a_second_catches_up`, which is expected to fail. [Desks that poll more often](desk-that-polls-by-frames.md) are mended.
