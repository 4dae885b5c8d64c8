# A queue on the way to one desk holds up all

Status: fixed

**The problem.** On a VXLAN that copies multicast to each host, the death of the first host on the list froze every healthy desk: one got 10,000 of 60,000 messages, the last 9 s late (real, four hosts on one machine).
The kernel gives the socket's own packet to the first remote and clones to the rest. Only that packet is reported and charged to the socket, and it was waiting for ARP.
The publisher took every device for its own link unless it knew it for a switch.

Looking for more of the kind found three, each shown by a test that fails on 72cf84a4:

| Situation | What held the publisher |
|---|---|
| A bridge or a macvlan over such a VXLAN | The same reports |
| A slow `htb` class for one remote, on the card under the VXLAN | Reports that came, but slowly |
| A slow desk's port on a bridge beyond the publisher's veth, with a stock socket buffer | `EAGAIN`. Packets stay charged to the socket across a veth, and 185 of them fill a stock buffer |

## Decision

A queue holds the publisher back only if it is shown to be on the way to all desks.

1. **Devices are listed as not copying, and any other is taken to copy** (`sys/netlink/way.rs`).
2. **Under a VXLAN the card's queue counts,** if every remote is reached by that card, its queueing disciplines have no classes, and the newest packet has been seen to enter it.
   The last is known from `SOF_TIMESTAMPING_TX_SCHED`, which reports a packet at each device. One that waits for ARP has passed one device too few.
   The same count serves a macvlan in a container, whose lower device cannot be seen: the queue counts if packets leave by the very next device.
3. **A full socket buffer is replaced by a new socket,** unless the packets are in the publisher's own queue. The queues that hold the old ones have limits of their own.

With these the same run delivers all 60,000, the latest by 25 ms (real, one run, on shared cores).
A publisher in a container, on a macvlan over its host's VXLAN, with two dead remotes, delivered 10,191 of 45,000 before and all of them after, the latest by 40 ms (the same).

## Options not taken

| Option | Why not |
|---|---|
| Never wait on a tunnel | The simplest. But a file then overruns the card under the tunnel, which 72cf84a4 did not. `pub_on_an_overlay_sends_all_of_a_file_through_the_narrow_card_under_it` guards that |
| Stop waiting once a desk echoes a packet that is still reported as queued | It needs no list of devices, but reports come once a second, so each fault would begin with a freeze of that length. Fair queues also let heartbeats overtake |
| Read the card's backlog by netlink | It takes a lock that the whole machine shares, on the sending thread |

## Costs

- On a VXLAN, or a macvlan in a container, each packet brings two or three reports in place of one. What that costs in CPU was not measured.
- A flood is not held back by an overlay whose first remote is dead, whose card has classes, or whose remotes are on several cards. Nor is it by a container's macvlan over a VLAN or a bond, unless that refuses packets. What the queue drops is repaired or named as any loss is.
- With a stock socket buffer, `EAGAIN` used to hold back a flood on a bridge of several ports, whenever the uplink happened to get the socket's own packet. That has gone with the rest.
- Bonds, VLANs and the other tunnels in the lists were judged from the kernel's behaviour as we know it, and not run: the test machine's kernel has none of them.
