# A watcher of many topics that draws ten frames a second goes `Stale` and `Fresh` for ever

Status: fixed

**Found by:** a tester of [the fix for notices](one-notice-for-each-frame.md), on real processes.

**How it showed.** With no fault, 2,000 topics flapped two or three times a second, and changes came 0.9 s late.

**Cause.** A watcher judged freshness before it read its sockets, and does not read while an update waits. So each `Stale` cost a frame with no read, which made the next one due.

**Fix.** It judges after the read, and notices come in one batch with the changes behind them. At first a subscriber's did too, so that in C messages could grow old behind hundreds of `Current`s. Those have their own batch again, unless frames take over 50 ms: without that exception, a desk that drew five times a second flapped in its turn.

**Test.** `a_watcher_reads_what_has_come_before_it_calls_a_stream_stale`.

**Attacked by someone else:** real processes. It holds for 2,000 and 3,000 topics with frames of 100 and 200 ms, after a pause too. But an application of 2,000 topics that spends 0.2 ms on each notice flaps for good after one pause of 0.5 s, and is 1 s late. So does a plain subscriber.

**Attacked by someone else:** frames of 100 ms to 1 s in C, on real processes. At `2b6b4cc` a subscriber of 20 topics or more with frames of 200 ms flapped for good, 0.8 s late (9 runs of 10), since its `Current`s cost it a frame. At `2f90224` the same runs passed.
