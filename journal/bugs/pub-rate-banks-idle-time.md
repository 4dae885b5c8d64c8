# `pub --rate` bursts after its input was idle

Status: fixed

**Found by:** a tester of the operator's tools, on real processes.

**How it showed.** After 5 s without input, `--rate 10` sent 51 messages in 100 ms.

**Cause.** Each message was due at a fixed time from the start.

**Fix.** Time spent waiting for input moves the start.

**Test.** `time_without_input_earns_pub_no_burst`.

**Cost.** None.

**Attacked by someone else:** On real processes, at 10, 100 and 1,000 a second with idle spells of 0.25 to 3 s, no half second had over 2% more than its share, or one message.
