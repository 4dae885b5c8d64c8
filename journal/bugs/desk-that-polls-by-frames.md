# A desk that polls once for each frame of its screen catches up at a crawl, and loses messages

Status: fixed

**How it showed.** Two tests failed on a starved core. With real processes, a desk that ran for 2 ms in every 80 had 3,700 messages after 8 s, of 33,000 that it was owed, with no loss and hardly any CPU used. On the fake clock, at 10% loss, one that polled every 10 ms never caught up from a cut of 4 s.

**Cause.** Delay was taken when a packet was read. An answer to a fetch comes just after a poll and waits for the next, so every one looked queued. The lease was cut to its least, and no cut could cure that.

**Fix.** A subscriber's sockets ask the kernel when each datagram came. What it waited before the desk came back to its empty sockets is no longer delay (`Reading::note_datagram`). What it waits behind other datagrams still is, so a slow application is still given way to. The real desk now has everything within 4 s.

A desk that polled less than ten times a second also took each step for a pause, in which its lease could not grow. Now a second long step running counts, if it shows neither delay nor loss, and what arrived in it is set against the time that a fetch has credit for.

**Test.** `a_desk_that_polls_once_for_each_frame_catches_up`, `a_desk_that_polls_five_times_a_second_catches_up` and `a_subscriber_knows_how_long_a_datagram_has_waited_to_be_read`.

**Cost.** The kernel reads its clock for each packet that a desk's host receives. That has not been measured. The simulator, and a `Transport` of one's own, give no such times, and behave as before.
