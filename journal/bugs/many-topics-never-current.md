# A watcher of a publisher with 32,000 topics falls ever further behind

Status: partly fixed

**How it showed.** With three keys in each topic, a live map was not complete after 110 s, and its lag had grown to 65 s (real sockets, test build, busy machine, one run). It said so all the while.

**Cause.** Such a publisher's heartbeat has 20 pages, and after each the desk went through all 64,000 streams several times. That alone filled its core.

**Fix.** The later pages of a heartbeat are followed up together, once the datagrams that are waiting have been read. The same map was fresh after 15 s, and complete after 21 s.
The time still grows faster than the number of topics, since each step and each review looks at every stream. The brief's whole bus has 2,000.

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
