# Finding a network that comes late, and following one that moves

**Problem.** The interface was chosen once, and followed by its name. On real processes in namespaces, a desk and a publisher that started
2 s before their network stayed for good on `lo`, on `docker0`, on a link-local address or on Wi-Fi, and `pub` gave 0. When an address moved to
a bridge, to a card of another name or to Wi-Fi, desks never regained multicast, and `publish` went on accepting what could not leave.

**Options.** The first three were rejected on paper.

| Option | Why not |
|---|---|
| Refuse to start with no network | It does nothing for `docker0` or a link-local address, which look like networks, and breaks a laptop's first hour |
| Always go where a fresh start would | A VPN's default route, or a blink of the address, would take a working desk off its bus. An earlier version did that ([the bug](bugs/one-name-holds-up-all-peers.md)) |
| Rank the reasons for a choice, and move only up | A bus on a sole card with no route would lose to an office network that is plugged in later |
| **Go where a fresh start would, until another host has been heard. Then follow that network** | Chosen (`transport/follower.rs`) |

Only another host counts: a desk and a publisher that started together on `docker0` hear each other. Following means the same address on any
interface, else another address on the same interface, else one on the same subnet. After 5 s with none of those, the routes decide again, and
the process goes back when its network does. It never falls back to `lo`, or to a network that it had passed over and that is merely the last one left.

A desk moves. A publisher moves only if its address stays the same, since its epoch is bound to that; otherwise `publish` fails.

**Reading the host.** `getifaddrs` gives a label for a name and no scope, and `connect` gives a route's source but not its interface. So addresses and
routes come from rtnetlink. Listing addresses takes a lock that the whole machine shares, so a socket subscribed to their changes says when to list again.
That costs a process one descriptor, and a few system calls a second.

**Results.** Real, one run of each, 50 messages a second. After the change, a desk that started before its network had 50 of 50 in all four cases, and each
publisher failed. A desk had 700 of 700, by multicast again, after each of three moves.

**A wrong guess.** Following the address to the new card was not enough for a publisher: 597 of 700. Its multicast arrived, but the desk's host still sent requests to the
old card's hardware address, and the gap expired before its ARP entry did. Linux announces nothing by default. The publisher now sends one empty datagram
to a host that it has heard, so that its ARP request corrects every neighbour: 700 of 700.

**A race.** In one of the first three runs a publisher stayed on Wi-Fi, and gave 0. Its list of addresses could be a second old, so a desk beside it that had moved first
could pass for another host. A test reproduces that. A sender is now judged only after the list has been read again.

**Left.**
- A process that has heard no other host follows a new default route, even away from the right network. So would a fresh start. `interface` is the cure.
- A cable that is pulled while its address and routes stay is an outage, and not a move.
- A desk that has moved to an interface with a smaller MTU finds that as it would a tunnel.

## Older kernels

The least is 4.18. **None older than 6.1 was run.** The versions below are from memory of the kernel's history.

| Needed | Since | Now |
|---|---|---|
| `SO_NETNS_COOKIE`, to know a thread's network namespace | 5.14 | The inode of `/proc/thread-self/ns/net` |
| `SO_BINDTOIFINDEX`, to know the VRF | 5.0 | `SO_BINDTODEVICE` |
| Cutting up a train that is looped back to a local desk | 5.6 | Older kernels are sent no trains, which costs their publishers CPU |

## After a change of user

`SO_REUSEPORT` shares a port only among one user's sockets, so a process that had called `setuid` could not renew a socket that was clogged by datagrams
for absent hosts. With 100 absent hosts and a stock buffer, sends to a healthy desk failed from the sixth turn (real). `SO_REUSEADDR` would let any
local user take the port meanwhile. Such a process now sends the rest of a batch from a spare socket, as a desk with `peers` does, and none fails in 20 turns.
