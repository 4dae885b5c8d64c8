# With the smallest hold, large messages can freeze a screen

Status: open

**How it shows.** With `held_bytes` at 64 KiB, 15 MB a second of messages of up to 300 KB, and 5% loss, a screen freezes for 350 to 440 ms in 4 simulated draws of 140. It is told `Behind`, and loses nothing.
With the default hold the worst of the 140 is 195 ms.

**Cause.** All the memory that the setting allows is some seven such messages. A few losses together overflow it, and the desk leaves the lanes and fetches whole messages.

**Tried.** Counting borrowed room in the credit and in the debt that a desk can afford, and letting a stream repay its own loan at once. Together they left 2 draws, but made the worst 494 ms.
In the one draw of the test that fails, the desk shares a shadow that brings up to 35 times the feed, most of it of no use. With 300 KB more credit the freeze is 274 ms, and if it never leaves the lanes, 327 ms.
Both together pass that draw, but a desk that never leaves them cannot pay a real backlog.

**Test.** `the_smallest_hold_freezes_no_screen_with_large_messages_and_a_short_window`, which is expected to fail.
