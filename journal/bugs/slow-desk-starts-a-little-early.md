# A slow desk can be given messages from a little before its rewind

Status: fixed

**Found by:** the random model (seed 16002280).

**How it shows.** A desk that had been paused, and took 10 ms over each message, rewound a publisher that it then met for the first time. It was given two messages from 145 ms before the rewind's start. The judge allows 100 ms. Nothing was lost, repeated or out of order.

**Cause.** A start errs early by the quickest trip that any uptime has made, and that included its wait in the desk's own socket.

**Fix.** A Welcome counts from when the kernel received it. To err late would skip messages, so the driver now notices when the wall clock, by which the kernel stamps, is set forward, and counts no wait from before that.

**Test.** `a_subscription_begins_at_its_call_however_long_the_answers_wait_in_its_socket` and `a_wall_clock_that_is_set_makes_no_wait_seem_longer`. The seed passes now that the model's desks are told the waits, and fails so without the fix.

**Cost.** Two more readings of the clock for each batch of datagrams. A driver that has no stamps, such as the lab's UDP stand-in, starts as early as before.
