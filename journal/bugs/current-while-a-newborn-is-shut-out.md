# Topics pass for current while the network shuts out a new publisher

Status: fixed

**Found by** reading, and then shown on the fake clock: `Behind` came after 324 ms, where 275 are allowed.

**Causes.** A desk waited 300 ms from when it first heard the life named. Each publisher names one life in a heartbeat, in turn, so a newborn could wait for its turn.
A newborn whose multicast reached nobody waited 500 ms before it greeted the others.

**Fix.** A settled publisher names a newborn in its next heartbeat, without moving its round, or all would name the same lives from then on. A newborn that is not named by then greets the others at once.
It is therefore named by an age of 150 ms, and the desk counts its lag from 150 ms before that.

**Wrong at first:** to count so for a life that the desk hears and that has yet to answer. That raised `Behind` early, though such a life states its own age.
*Not built:* an age in each sighting, which would be exact and would lengthen every heartbeat.

**Tests.** `a_publisher_that_the_network_shuts_out_makes_a_desk_behind_in_time`, and `a_shut_out_publisher_makes_a_desk_behind_in_time_among_many_and_though_nobody_hears_its_multicast` (24 simulated worlds).

**Cost.** A desk that hears nothing of a named life for 100 ms is told `Behind` of `>`, which can be up to 150 ms early.

**Limits.** If that heartbeat is lost, or every publisher that the desk hears is under a second old, the warning waits for the next naming.
