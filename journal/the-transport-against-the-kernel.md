# The transport, read against the kernel's documents

Someone who did not write the transport read its sending path and its counters against send(2), sendmmsg(2), recvmmsg(2), udp(7), ip(7) and the kernel's `timestamping.rst`.
Where those are silent, the source of Debian's Linux 6.1 decided. Rows marked † rest on experiment or general knowledge alone. Joining groups and the socket filter were not read, and nor was Linux 4.18.

## What holds

| The transport relies on | Source |
|---|---|
| A full queue gives `ENOBUFS` only with `IP_RECVERR`, which the socket for groups sets | send(2) says that Linux drops silently. `udp_send_skb` hides the error without that option |
| `EAGAIN` means that the socket's own buffer is full | `sock_alloc_send_pskb` |
| A short count from `sendmmsg` hides the error, so the rest is offered again | sendmmsg(2) |
| `EMSGSIZE` means a lowered MTU, for a train too | ip(7), `udp_send_skb` |
| `EIO` or `EINVAL` may mean that a device takes no trains, so datagrams are tried singly before trains are given up | `udp_send_skb` |
| `EPERM` means a firewall † | ip(7) does not list it. The tests with nftables show it |
| A full neighbour table fails the send | `ip_finish_output2` |
| Reports of departure need no privilege if they carry no data | `timestamping.rst`, `skb_may_tx_timestamp` |
| Reports count against the receive buffer, and are dropped unsaid when it is full | `sock_queue_err_skb`. The reader allows for that |
| A packet that the queue refuses has used up its number, and one that could not be built has not | `__ip_append_data` |
| A socket has one count of drops, for all causes | `net/ipv4/udp.c` |

## What did not hold

| The transport assumed | In fact | Outcome |
|---|---|---|
| Only `EPERM` and `EACCES` keep a host from a desk | A missing, `unreachable` or `blackhole` route gives `ENETUNREACH`, `EHOSTUNREACH` or `EINVAL` (ip(7), `fib_props`) | [Mended](bugs/close-misjudges-what-left.md) |
| Only a lost carrier is an outage | A lost address gives `ENETUNREACH` with the carrier up † | [Mended](bugs/close-misjudges-what-left.md) |
| Refusals suffice where there are no timestamps | Timestamps "require driver support", and such a queue refuses no more than any other | [Mended](bugs/links-that-give-no-reports.md) |
| A bridge passes on its port's refusals | It does not † | [Mended](bugs/links-that-give-no-reports.md) for one port |
| `IFF_RUNNING` is the carrier | It is the operational state, and a physical card's loss of carrier is not an urgent change of that (`dev_get_flags`, `linkwatch_urgent_event`). A veth's is, so the tests do not see the delay | [Mended](bugs/close-overlooks-a-bridge-a-card-and-a-firewall.md) |
| A timestamp shows that a packet has left | The driver makes it before it hands the packet to the card | Mended with it |
| An error is of the datagram in hand | While the link is full the socket for peers has `IP_RECVERR`, and so can get another peer's ICMP error (udp(7)) | Harmless: one datagram is lost and asked for again, and it takes three refusals running to blame a peer |
