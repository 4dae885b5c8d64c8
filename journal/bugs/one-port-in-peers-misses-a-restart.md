# An entry in `peers` with one port misses a restart on another

Status: fixed

**Found by** reading, and then shown on the fake clock: after `Closed`, the desk got none of the successor's messages and no notice.

**Cause.** A publisher takes the first free port, and its predecessor keeps the old one while it lingers. The desk knocked only at the port that it was given, and ignored what was said of others.

**Fix.** While a given port that has had a publisher is empty, and is one of `unicast_ports`, the desk searches the rest of those on that host, and believes sightings there.

**Option rejected.** To treat the whole host as listed from the start would grey for good a desk whose firewall opens only that port.

**Test.** `a_desk_whose_peers_give_one_of_the_usual_ports_finds_a_restart_on_another`.

**Cost.** Such a search can also find the host's other publishers, which the desk then follows. If a firewall hides them, `>` is behind while the port is empty, and gets a notice.

**A port outside `unicast_ports`** had the same silent miss. It now counts too, so the successor is found as its predecessor names it: `a_desk_whose_peers_give_an_unusual_port_finds_a_closed_publishers_successor_on_another`.
After a crash nobody names it, and the desk knows no range to search. It then stays `Silent`, and a new desk would find nothing either.
