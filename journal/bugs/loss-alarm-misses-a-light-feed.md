# `DeskNetworkLoss` stays quiet at 10% loss on a light feed

Status: fixed

**Found by:** a tester of the operator's tools, on real processes.

**How it showed.** At 10 messages a second its ratio was 1%, and its limit is 2%.

**Cause.** It divided the missing lane packets by all datagrams received, most of which were heartbeats.

**Fix.** It divides by the lane packets, missing or not. The new counter `packets_in_turn` has those that came.

**Test.** `the_alarm_for_network_loss_measures_a_light_feed_truly` takes the divisor from the rule, and works it out from a real desk's counters. The changed rule has not been run through `promtool`. In the tester's case the ratio is now 14 of 130.

**Cost.** One addition for each packet.
