# A watcher of a publisher with 32,000 topics falls ever further behind

Status: partly fixed

**How it showed.** With three keys in each topic, a live map was not complete after 110 s, and its lag had grown to 65 s (real sockets, test build, busy machine, one run). It said so all the while.

**Cause.** Such a publisher's heartbeat has 20 pages, and after each the desk went through all 64,000 streams several times. That alone filled its core.

**Fix.** The later pages of a heartbeat are followed up together, once the datagrams that are waiting have been read. The same map was fresh after 15 s, and complete after 21 s.
The time still grows faster than the number of topics, since each step and each review looks at every stream. The control centre's whole bus has 2,000.

**Test.** `a_heartbeat_of_many_pages_is_followed_up_only_twice` counts the passes over the streams. `topics_that_are_quiet_cost_a_desk_no_time` is expected to fail: it counts how many streams a desk at rest looks at.

**Still open.** On a very busy machine 2,000 topics took 0.3 s, 8,000 took 6 s, and 32,000 were not complete in 60 s (real, one run each). No function had a tenth of the profile:
a dozen regular passes, at both ends, fill a core between them. Only keeping lists of the streams that have changed would mend that, and it was not tried. The map says all the while that it is not complete. One that expects nobody [did not always](complete-while-names-come.md).

**It also loses messages.** A tester of the core found that, on real processes with a stock socket buffer. A publisher started with 65,000 topics and sent one message on each, and a desk lost three quarters of them, with notices. With 40,000 it lost some in 6 runs of 9, and with 30,000 none.
Nor did it with a buffer of 16 MiB, or with those topics on one stream. The heartbeats overflow the socket of a desk whose core is full, and each fetch then brings only 25 messages, probably because the lease has been cut for that.

**Tried.** Reviews were spaced by the number of streams, and catalog pages followed up together. The desk's core fell to 63 to 91%, and it lost as much in three runs of four.

**Tried.** A lease that is never cut at all, fixed at 20 MB/s, which is the most that sparing it could give (real, test build, two idle cores, stock buffer). With 40,000 topics it lost nothing in two runs, where the bus lost 8,717 in one of two. With 65,000 it lost 28,491, against 39,400 (one run each).
A fetch names some 160 holes, and a desk whose core is full sends 15 to 30 a second, so no lease can bring over 30,000 to 45,000 streams within a window. It was not kept: a desk cannot tell whose packets overflowed its socket, and a lease that ignores that floods busy desks.
A floor of 16 kB on each fetch's credit lost in all three runs.

**Second fix.** [Streams now rest](../control-plane.md), and `topics_that_are_quiet_cost_a_desk_no_time` passes. A steady load on 100,000 topics loses nothing. A burst on 65,000 still lost 7%, and the watcher has not been measured again.

**The burst, traced.** There were four causes. Each survey hashed the name of every topic that was behind. Each page of names and each fetch went through every stream that was awake.
The whole list was sent again for each lost page of names. And a feed's rate leaves out first messages, so the desk allowed itself 14 fetches a second (simulated).

**Third fix.** Each of those passes does a bounded share, and a scattered debt sets the least that the feed counts for. With the passes alone one run of three lost 3,041 of 195,000.
With both, five of five lost nothing, and the longest wait was 1.8 to 5.3 s (real processes, stock buffer, starved cores).

Measured again on the new recovery, with three Python desks on one busy host, a stock buffer, and 200 bytes on each of 65,000 new topics in about a second: 115,026 of 195,000 were lost without the fix (one run), and none with it (two runs).

**Still missed,** with 100,000 topics (real, starved cores, one run each). A desk that wants them all loses nothing on 6 to 10% of a core, but waits up to 273 ms, and 702 ms in the first second.
One that wants 300 still keeps every name, in 103 MiB. A new watcher is complete after 15 to 17 s, and then uses 27% of a core at rest.
