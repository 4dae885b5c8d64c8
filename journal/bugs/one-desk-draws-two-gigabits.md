# One desk that asked for everything, again and again, drew 2 Gbit/s

Status: fixed

**How it showed.** On the fake clock, 500 fetches in a second drew 250,762 packets from a feed of 5,000 a second: all that a publisher allows for catching up, for all desks.

**Cause.** The rate limiter prices the reading of a fetch, and not its answer. Nothing bounded a lease.

**Fix.** A desk can lack only the window, and what is published meanwhile. So each address has a ration of twice the window, refilled at twice the feed's rate or
10 MB/s. When that is spent, its lease is the refill. A desk may pay a debt as fast as it likes, and meets the ration only if it needs everything more than twice.

**Tests.** `one_desk_that_asks_for_everything_...` and `a_desk_that_asks_for_the_window_in_fits_gets_at_most_twice_the_feed_and_three_windows`, in `scenarios/floods.rs`.

**What was left.** The promise is a twentieth of the publisher's time. An address gets more until it has drawn its ration, and for good on a feed of over 5 MB/s.
`nor_does_it_get_more_when_the_window_is_full` showed it. No cap can keep both this promise and the window: a desk that was paused, or is off the lanes,
sends the same fetches, and loses messages unless it is served faster than the feed. Shadows are not charged to anyone: they take a crowd.

**No bus could keep it in every case.** Let a desk be cut off until its oldest missing message has a second left, with more than a twentieth of a second's work in the window for that second. The third promise has it served in time.
One who means harm can keep silent for as long, and then send the very same datagrams. The publisher's input is the same, so its output is. All that can be bounded is how often that is repeated, and the ration does that.
What is drawn goes after live data, and takes turns with other desks' fetches.

**Tried.** A cap from the first byte, of 10 MB/s or three times the feed. That test then passes, but a desk that comes back a second before a burst of 40 MB expires loses much of it.
`a_desk_that_missed_a_burst_gets_it_all_in_the_last_second_of_the_window` now shows that. To ration only what is asked for twice would pass both, and stop nobody who asks for the window in order.

**Attacked by someone else:** the test passed only while the window was nearly empty, and the ration [held back honest desks in a burst](ration-slows-a-burst.md). Desks behind one NAT have a ration each.

**Checked by someone else:** the argument holds: no bus keeps both promises when a burst is about to expire. **It does not cover the test's own scene, where a fix is left to try.** That feed is steady, so its window expires at 5,000 messages a second, and the test allows 20,000 packets.
To serve an address at a twentieth, or as fast as its holes will expire if that is more, could pass both tests. A desk that was paused for a whole window would then take seconds longer to be current. No message is lost to this bug.

**Second fix.** Each address is sent a backlog once, at any speed. Repeats and small debts come out of a ration that holds half a second, where it held twice the window. A sweep sends a stream's backlog in order, so one mark for each address and stream tells which is which.
That does not stop one who asks for the window in order, as was said above, but it stops them the second time: at once an address can draw one window, where it could draw three. docs/security.md states that as the limit.

The cap by the rate of expiry was not built. By arithmetic, a desk that missed 5 s of a 5 MB/s feed would need 2.5 s more, and a snapshot of 100 MB at least 5 s. That slows every honest desk, to spare a publisher one burst that goes after live data anyway.

**Cost.** A desk that rewinds behind a backlog which it fetched within the last window gets the older part at twice the feed's rate, or 10 MB/s.

**Tests.** `one_desk_that_keeps_asking_for_a_full_window_…`, which is the expected failure under a new name, and `one_desk_that_asks_for_the_window_in_order_gets_it_at_once_the_first_time_only`.
