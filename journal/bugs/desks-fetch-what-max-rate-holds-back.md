# Desks fetched messages that were only waiting their turn

Status: fixed

**Found by:** an outside test of the clients (`outside/finds/clients/desks-fetch-what-max-rate-holds-back.py`).

**How it showed.** `pub` sent a file with `max_rate` at 0.9 of a link further on. Each of eight healthy desks behind that link lost up to 36 of 3,000 messages.
A wide link carried the file 2.2 times for one desk, and about six times for eight.

**Cause.** Up to 256 finished packets wait for `max_rate` or for the publisher's own link, which at 200 kB/s is 1.4 s. Heartbeats listed their messages as sent.
So every desk saw a hole, fetched it by unicast outside `max_rate`, and got it again when its turn came.

**Fix.** While finished packets wait, heartbeats and digests list only the messages that were published no later than the oldest unsent one, and `unsent_for` counts from that.
A list never goes back, so what was packed before the queue began stays listed. That is at most one packet a lane.

**Options.** The first guess was that the answer to a fetch ran on to the window's end. It does not: desks ask only for what is listed.
To refuse such fetches would leave desks asking in vain, and calling the publisher `Silent`. A shorter queue would still hold a packet for each lane.

**Test.** `a_desk_does_not_fetch_a_burst_that_waits_for_max_rate_or_for_a_slow_link`. Without the fix, 888 of its 900 messages came twice.

**Cost.** One binary search for each stream in a heartbeat, while packets wait. The loss of a stream's last packet may show one heartbeat later.
