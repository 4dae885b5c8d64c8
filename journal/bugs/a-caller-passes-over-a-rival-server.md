# A request is carried out although two servers have its topic

Status: fixed

**Found by:** two outside tests of the clients.

**How it showed.** The near one of two servers carried out 10 requests of 10 if the other was 60 ms away, and so did either after a cut of 0.4 s. A stray got a feed's requests while the members had lost their source. An idle caller on a bus of 100 servers missed a second one for seconds.

**Cause.** Silence was taken for absence. The wait for a rival used the *other* server's round trip, and ran during the caller's own cut. Only open servers counted as rivals. An idle caller read 64 offers each 100 ms, and fell behind its socket.

**Fix.** A rival is gone only once it has been unheard for 350 ms in which other servers were heard. Every server that answers counts as a rival. The thread does not sleep while its socket has more. To wait the longest round trip for every silent server was rejected: each call would take 550 ms for 10 s after a crash.

**Test.** `crates/lineside-request/tests/rivals.rs`, and `an_idle_caller_keeps_up_with_the_offers_of_many_servers`. The random worlds have a far server, and their rule for who is asked now counts members that are not level.

**Cost.** After a plain server crashes, its successor is asked no sooner than 350 ms later, and not 50. A caller with `peers` and no multicast at first paid that on each call for 10 s, and an outside test showed that this shut out one with a timeout of 300 ms. The silence is now added up over its calls (`a_caller_that_hears_nothing_between_its_calls_waits_for_a_dead_server_only_once`). A second server that is heard, and cannot hear, now blocks the topic.
