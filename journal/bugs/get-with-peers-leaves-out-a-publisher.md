# `get` with `peers` prints a part of the state

Status: open

**Found by:** an outside test of the operator's tools, `outside/finds/tools/get-with-peers-leaves-out-*`.

**How it showed.** With no multicast and no `--expect`, `get` gave 0 without a host behind a queue of 0.8 s. It and `ls` gave 0 without a host's seventeenth publisher, which is outside the default ports.

**Cause.** By reading: `Peers::are_untried` gives a host 1.2 s for ARP and a knock, and then takes it for one with no publisher. And `hear_of_others` ignores the count of keepers in copies.

**Fix.** None has been tried.

**Tests.** `get_with_peers_waits_for_a_host_that_answers_late` and `ls_with_peers_has_a_hosts_seventeenth_publisher` are expected to fail.
