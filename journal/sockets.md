# Hundreds of groups on stock settings

**Problem.** A desk holds up to some 600 groups, and Linux allows an ordinary user 20 on a socket. Some hosts run three
subscribers, and none of them should pay for the groups of the other two.

**Options.** Membership belongs to the interface, so unbound sockets can hold the joins while one bound socket reads them
all. That socket also hears whatever its host-mates joined, unless a filter stops it. The obvious alternative binds a
socket for every 20 groups and waits on them with epoll.

**Method.** One machine (a virtual Xeon, nearly idle), veth and a bridge, offloads off. Three processes on one host hold 300
groups each, with none in common, and a sender sends 180,000 packets of 1,400 bytes evenly over the 900. Over veth the kernel
delivers on the sender's CPU, so the sender's time shows what delivery costs. Three runs, in microseconds:

| Layout | Send and deliver, a packet | Read, a wanted packet | Packets read by each |
|---|---|---|---|
| **Holders, one socket, a filter** | 4.2, 5.1, 5.5 | 1.1, 1.2, 1.8 | 60,000 |
| Holders, one socket, no filter | 5.1, 5.3, 5.7 | 2.1, 2.5, 2.5 | 180,000 |
| A socket for every 20 groups | 6.9, 7.3, 7.8 | 1.4, 1.5, 1.5 | 60,000 |

The bench is `crates/lineside/benches/socket_layouts.rs` in commit efafab1; 6ab2dc6 removed it. The two rivals read with `recv`
and the winner with `recvmmsg`, so small differences in the second column mean nothing.

**Choice.** Holders and a filter. With a socket for every 20 groups, the kernel searches every socket on the port for each
packet, which costs about 2 µs with these 45 and grows with every process on the host. One socket is also one buffer, shared by
whichever groups are busy, and one `recvmmsg`. The filter is classic BPF, which needs no privilege: a binary search over a
bitmap of the joined groups, compiled again after each run of joins.

**The price.** The kernel counts a filtered packet as a drop, the same as one that found the buffer full, so `kernel_drops` is
large on a shared host and `overflow_drops` has to be worked out apart. Holders are opened as they are needed, so a subscriber must be
polled in the network namespace where it was opened. It checks that.

## Two sending sockets on one port

Datagrams for a peer that has vanished wait for ARP for three seconds, and are charged to their socket's buffer meanwhile. With
stock buffers, a desk or two switched off during a catch-up would have made the publisher's multicast fail for everybody. So
multicast has a socket of its own, bound to the same port on a group's address, which gives it the same source address and no
incoming traffic. `datagrams_for_a_vanished_peer_do_not_crowd_out_multicast` fills the one buffer and sends through the other.

## Not done

- Following a change of a publisher's address. An epoch is bound to its address, so `publish` fails, and the application opens another.
- GRO. On a veth pair it would only reassemble what the test network had just cut up, so we could not measure it honestly.
- io_uring. The profiles show time inside the network stack and in wake-ups, which it would not remove.
