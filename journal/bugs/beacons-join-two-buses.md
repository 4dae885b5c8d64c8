# Beacons join two buses that share a port

Status: fixed

**Found by:** a check of [the beacon](../beacon.md) on real processes, before it was released.

**How it showed.** Two buses had the default name and were kept apart by `first_group`. A desk of one was sent 59 of the other's 60 messages, by unicast. The first release gave it none.
Where the two had their own names and one `port`, a key on either made the other's desks say that their key file was wrong.

**Cause.** A bus is a port and a run of groups. A beacon goes to all hosts, so it kept only the port.

**Fix.** The transport puts the first group's address before each beacon, and drops any with another. A field in the heartbeat would not have done: another bus's beacon must go before
it is counted as under a wrong key, or taken as a sign of the right network. A beacon no longer waits for a full link, nor counts as a datagram that left for the groups.

**Test.** `a_bus_with_other_groups_on_the_same_port_is_not_heard`, in `lineside-cli --test operators`.

**Attacked by someone else:** not yet
