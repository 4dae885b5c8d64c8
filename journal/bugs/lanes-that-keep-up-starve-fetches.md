# Lanes that only just keep up leave next to nothing for fetches

Status: fixed

**Found by:** an outside test of the core, as `desk-with-peers-slows-anothers-catch-up`.

**How it showed.** Beside a desk with `peers`, a desk that had been cut off for 2 s lost about 100,000 messages. In a real trace it asked for 0.5 of the feed, with no cut in its speed, and was sent 0.06.

**Cause.** 200 thin lanes send a packet for nearly every message, and the other desk's copies took the rest of the publisher's core. Lanes that were idle for a moment in every 256 packets always went first,
and never counted as busy, so they neither yielded nor filled their packets. Busy ones gave a young backlog one packet in sixteen. This is read from the code, and fits the trace.

**Fix.** A publisher that is never idle gives fetches one packet in four, unless its lanes are late.

**Test.** `lanes_that_are_idle_for_a_moment_now_and_then_do_not_starve_fetches`. In three real runs on three cores nothing was lost, and the oldest message was 4.3 to 5.6 s old.
The traced one was sent 10,000 replays a second from the start. One run without the fix also lost nothing (5.4 s), so the script does not show the bug on every machine.

**Cost.** While a desk catches up from a publisher whose core is over three quarters full, live packets can wait for 40 ms.

**Wrong guess.** That the other desk halved its share. It does, but the speed doubles to make up for that.
