# The beacon

**The problem.** A desk that its switch has forgotten, and that knows no publisher, has nobody to ask. It reports its group ever more rarely, and a paused neighbour can stop it reporting at all.
So it missed [a short life](bugs/a-life-between-two-reminders.md), or [heard nobody for two minutes](bugs/forgotten-beside-a-paused-desk.md). The proofs that nothing could be done assumed a group that switches snoop.

| Option | Verdict |
|---|---|
| More reports, or more standby groups | A life fits between any two reports, and a neighbour can hold any group |
| Desks knock on the control group | A million deliveries a second while a thousand wait |
| Subnet broadcast | It needs a third kind of destination in every driver, `SO_BROADCAST` and a netmask, and it bypasses `sources` |
| **All hosts, 224.0.0.1** | Switches flood it, hosts send no report for it, and routers never forward it. To the drivers it is one more group |

Only the first option had been built. The rest were weighed on paper.

A beacon is a heartbeat with no lists, under a kind of its own. As a Greeting it would have told a desk that unicast works, and a pause of the publisher just after it would have passed for a failure of multicast.

**Two wrong guesses,** both found on real sockets. Linux passes datagrams for all hosts whatever sources were named, so beacons bypassed `sources` too, and such a desk now takes none.
And the group's number, 0xFFFE, was already a sealed channel, so every beacon under a key failed to open. It now counts on the control group's.

**A third wrong guess** was that the port says which bus a beacon is of. It [does not](bugs/beacons-join-two-buses.md), so each has a label.

**Cost.** Nine datagrams in a publisher's first second, and then one a second, to every host on its network: 40 a second beside 800 heartbeats. A desk that knows the epoch drops it after parsing.
A firewall that refuses it is not reported, since no message depends on it. The simulator and the fabric do not carry it.
