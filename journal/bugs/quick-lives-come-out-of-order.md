# Quick lives of one name come out of order

Status: fixed

**Found by** an outside test of the clients, with no fault and default settings.

**How it showed.** A function opened a publisher, published one value and closed it, four times in a row. Desks got `4 3 2 1`, so that the screen ended on the oldest value, or `1` and three loss notices. Over 100 of 160 runs were wrong, on two busy cores.

**Cause.** A desk places each life on its own clock only to within a round trip, and these were shorter than that. It ordered them by its estimates all the same.

**Fix.** Heartbeats already gave the wall clock at birth, in seconds. They give it in microseconds, and it decides where the desk's clock cannot. It counts only if the gap between the two births is one that the desk's clock allows, so a wrong clock changes nothing.

The same order says whether to wait for a namesake that has not answered. A life that waits so, with successors behind it, asks for its backlog meanwhile.
Twelve lives were simulated at a desk without multicast that polls once a second, through 2% loss. Of 300 seeds, 12 lost a life before, 5 with the wait alone, and none with both.

**Cost.** Three more bytes in the heartbeats that bear the date.

**Weighed.** A successor could name its predecessor, but only within one process. A host's boot id and uptime would need a new field, and would not order two hosts.

**A second cause.** On busy cores the script still gave `1 2 4 Loss` in 2 of 160 tries. By reading, the third epoch's thread had not yet run when the fourth's sent its first heartbeat, and a desk waits only 12 ms for an elder.
So `open` now sends the first heartbeat itself. `a_publisher_has_announced_itself_before_its_successor_can_be_opened` tests that.

**Test.** `lives_that_are_shorter_than_the_round_trips_jitter_are_delivered_in_their_order`.
