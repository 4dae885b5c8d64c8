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
| **For 4 s, at random moments, while lanes give way** | 0.2 | 0.3 |

Longer answers hardly pass a port that is full of short packets. Feeds that all asked at the desk's review got one answer between them. To hold back fetches as well gained little.

**Test.** `loss_notices_are_on_time_at_a_port_too_narrow_for_the_heartbeats`.

**Cost.** Up to 40 short requests a second to each silent publisher, out of the desk's ration, and only near the window's edge. One constant.

**What is left.** Four seeds of 24 still have a late notice or two. With a queue of 5 s on that port, about 50 a run are late or still to come when the run ends, where 92 were.
A desk that is seconds behind its own socket does not ask: the answer would overtake messages that it can still deliver.
