# Over 1,024 desks on its subnet stop a publisher's multicast

Status: fixed, but for a stop of about 5 s when so many start together

**Found by** [a run on a stock kernel](../neighbour-table.md).

**Cause.** One datagram to a host holds its entry in the neighbour table for 20 to 55 s. A group needs an entry too, and is always the first to lose it. So a publisher that answered every desk shut out its own multicast for good.

**Fix.** A publisher leaves room in the table (`transport/crowd.rs`), and answers the other hosts through the control group, behind a label that names the addressee (`transport/multicast/relay.rs`). The protocol and the seal know nothing of it.

| 1,100 hosts that start within 4 s | Multicast stopped for | Hosts left unanswered | A real desk that started 30 s later |
|---|---|---|---|
| Before | 56 s, to the end of the run | 77 | had no message |
| After | 4.3 s | 0 | had all 600 |

That is `outside/crowded_subnet.py`: the real `pub` on Debian's kernel in QEMU, among made-up hosts and two real desks. One run of each.

**Options rejected,** by reading the kernel's rules:

| Option | Why not |
|---|---|
| Ration answers once the table has overflowed | The entries are then held for longer than a window |
| Leave the rest unanswered | A desk that is never answered delivers nothing |
| A fixed number of hosts for each publisher | Two publishers of a host, or two lives, would choose different ones |
| Relay for all but a few | Every desk would receive a thousand desks' answers from forty publishers |

**Tests.** `too_many_hosts_leave_room_in_the_neighbour_table` and `a_host_that_has_no_room_in_the_neighbour_table_is_answered_through_the_control_group`. They use made-up readings, since the real table belongs to the whole machine.

**Cost.** As 769 to 1,008 hosts start, some are relayed for up to 10 s, which every desk receives. One of them that has no multicast waits its turn, and among more than 1,008 may never get one.
A full datagram is relayed in two halves, to keep within `max_datagram`. With no key a relayed welcome shows its addressee's token to that subnet.

**Left.** A host's own ARP request holds an entry for 5 s, and no unprivileged process can prevent that. Entries of other network namespaces are not seen.
