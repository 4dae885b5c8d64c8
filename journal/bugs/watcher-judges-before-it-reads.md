# A watcher of many topics that draws ten frames a second goes `Stale` and `Fresh` for ever

Status: fixed

**Found by:** a tester of [the fix for notices](one-notice-for-each-frame.md), on real processes.

**How it showed.** With no fault, 2,000 topics flapped two or three times a second, and changes came 0.9 s late.

**Cause.** A watcher judged freshness before it read its sockets, and does not read while an update waits. So each `Stale` cost a frame with no read, which made the next one due.

**Fix.** It judges after the read, and notices come in one batch with the changes behind them.

**Test.** `a_watcher_reads_what_has_come_before_it_calls_a_stream_stale`.
