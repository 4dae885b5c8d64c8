# `watch --latest` kept a slow reader 11 s behind

Status: fixed

**Found by:** an outside test of clients and connectors.

**How it showed.** A screen that took 50 lines a second drew values of 11 s ago as fresh.

**Cause.** Values were skipped only once a write blocked, so the pipe's 64 KiB were always full of old lines.

**Fix.** It takes changes from the live map only when its pipe is empty.

**Test.** `watch_latest_keeps_no_backlog_in_the_pipe_of_a_slow_reader`.

**Cost.** A reader may wait up to 5 ms for the next lines. A socket or a terminal can still hold a backlog.
