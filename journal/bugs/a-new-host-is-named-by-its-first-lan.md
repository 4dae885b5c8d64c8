# A desk on the second LAN alone never finds a publisher on a new host

Status: fixed

**Found by** reading, and then shown on real processes.

**How it showed.** A desk's multicast had failed, and it lived on copies. A publisher began on another host with two LANs, and the desk got nothing of it.

**Cause.** The others named that life by its first LAN's address, which the desk cannot reach.

**Fix.** Each sighting gives one of the addresses that the life is heard from, by lot. Turns could fall in step with the desk's knocks.

**Test.** `a_desk_on_the_second_lan_whose_multicast_has_failed_finds_a_publisher_on_a_new_host`.

**Cost.** Such a desk on the first LAN alone needs two knocks on average, where one did.
