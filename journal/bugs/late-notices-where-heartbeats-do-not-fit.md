# Loss notices are late on a port that is too narrow for the heartbeats

Status: partly fixed

**Found by:** a held-out workload, in the simulator.

**How it showed.** Forty publishers' heartbeats need eight times a port of 200 kbit/s. One notice in eleven came over a second after its first message had expired.

**Cause.** A desk can date a message only between two heartbeats that it has had, and those were seconds apart. Its own clock does not help: by the earlier one the notice gives up what is still repairable, and by the later one it is late.

**Fix.** Such a desk asks where the window will begin at each of the next ten multiples of 400 ms, and gives its notices by that and its own clock. The question is a Locate, so no packet has a new layout. Its lanes give way meanwhile.

Late notices in a run with about 4,000 (simulated, means of 12 or 24 seeds):

| | Policer | Queue of 8 KiB |
|---|---|---|
| Before | 225 | 38 |
| Ask where the window begins now, once a notice is overdue | 88 | 20 |
| Ask 2.4 s early, for 4.8 s at a time | 29 | 8 |
| Ask 4.8 s early, for 6.4 s at a time | 26 | 6 |
| Ask for 1.6 s at a time | 100 | 14 |
| **For 4 s, at random moments, while lanes give way** | 0.3 | 0.6 |

Longer answers hardly pass a port that is full of short packets. Feeds that all asked at the desk's review got one answer between them. To hold back fetches as well gained little.
Two forms harmed desks that were only cut off, whose lanes then gave way for nothing: taking a welcome for news of messages (one test held in 16 draws of 24, against 23), and asking over half a window ahead (another in 39 of 48, against 46).

**Test.** `loss_notices_are_on_time_at_a_port_too_narrow_for_the_heartbeats`.

**Cost.** Up to 40 short requests a second to each silent publisher, out of the desk's ration, and only near the window's edge. One constant.

**Second cause.** A question leaves out the marks that are known, so it usually begins with one that is still to come. The desk threw the answers to all such questions away, and asked 26 times a second until its forecast had run out.
It now takes them, and asks about three times a second. The guess had been that the answers were lost.

Of 100 draws behind the policer, one was still called late, where 6 of the first 30 were (simulated). There no heartbeat of a publisher came for 23 s. Its open notices were on time, and the exact ones followed `Back` at once.
The checker forgot an open notice as soon as anything followed it. It now accepts an exact notice within a second of `Back`, if an open one named its messages in time.

**Tests.** `no_notice_is_late_in_any_draw_…`, which was an expected failure, and for the checker `what_an_open_notice_named_in_time_…`.

**What is left.** The ports with queues were not measured again. Before, eight seeds of 24 had a late notice behind 8 KiB, and a queue of 5 s had about 50 a run.
A desk that is seconds behind its own socket does not ask: the answer would overtake messages that it can still deliver.
