# A publisher overruns its own link through a bridge or a driver with no timestamps

Status: fixed, but for a flood on a bridge of several ports

**Found by** reading, and by an outside test of the tools, in which a desk lost 30% and `pub` gave 0 (real, 3 runs of 3).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A publisher on a bridge overran its only port | No bridge was gauged, and a bridge hides its ports' refusals | A bridge of one port is the publisher's own link | `pub_sends_all_of_a_file_through_the_only_port_of_its_bridge` |
| Three quarters of a file were dropped under a driver that makes no transmit timestamps | Only refusals counted there | Departures are estimated from the socket's unsent bytes | `pub_sends_all_of_a_file_though_its_driver_reports_no_departures` |
| A publisher on a macvlan over a bridge waited for a desk's stuck port | Only the top interface's driver was looked at | Lower interfaces are followed, by netlink. A VLAN takes the same path | `pub_on_a_virtual_interface_over_a_bridge_does_not_wait_for_a_desks_stuck_port` |

**Left.** A bridge gives each port but one a clone, which has no socket and so makes no report. Nothing says whether that one port is the uplink or a desk's, so a bridge of several ports is not waited for.
Drops at that port fail the close if a desk then misses a message. Drops at another, and a pulled uplink whose bridge a guest keeps up, [now fail it too](close-overlooks-a-bridge-a-card-and-a-firewall.md).
With no timestamps a drop looks like a departure, so a queue that drops from its head and holds under 40 ms is not seen either.

**Cost.** A publisher asks netlink about its interface as it opens, and once a second on a bridge of one port. The test of a desk's stuck port had a bridge with no other, which is a stuck link, and has two.
