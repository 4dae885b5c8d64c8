# One desk that loses multicast makes its rack lose messages

Status: partly fixed

**How it showed.** Simulated: behind an uplink with 1.5 to 2 times the room that it needed, one desk lost multicast, or its port began to drop long packets. Its neighbours lost 20,000 to 300,000 messages.

**Cause.** Its copies were a second feed on the link. They have no lease, and gave way to nothing.

**Fix.** While healthy desks need right of way, a desk on copies whose path is congested is sent only heartbeats, and fetches the rest as a backlog until it is at ease. For a small MTU the multicast is split instead.

**Tests.** `a_desk_that_loses_multicast_costs_its_rack_nothing` and `a_desk_whose_port_drops_long_packets_costs_its_rack_nothing`.

**Left.** It takes an overflow to find this out, so the neighbours freeze for 0.4 to 6 s. At 1.3 times the room they can still lose hundreds of messages, or tens of thousands if several desks lose multicast together.

**Tried.** A trial before copies: a desk first fetches its feed under its lease, and gets copies only once it has no backlog and sees no queue. While its path stays congested it gets one heartbeat in three.
At 1.3 times the room that did not help: the neighbours lost about 70,000 messages either way (simulated, three draws), so it was not kept. There the lanes leave about 110 kB a second, and the sixteen smallest leases of four desks and four publishers come to 256.
It is worth trying again once the sum of leases is bounded. It was not measured with more room.

**Attacked by someone else:** on fresh worlds. With 1.3 times the room, four desks that lose multicast still cost their neighbours as much as before, and two with a small MTU cost them hundreds of messages ([the test](a-rack-with-little-room-loses-messages.md)).

**In the new recovery** such a desk [goes no faster than its neighbours](../unproven-speeds.md#signs-that-were-misread). At 1.3 times the room they lost nothing in twelve simulated draws, but froze for up to 3 s. It has not been run on real processes.
