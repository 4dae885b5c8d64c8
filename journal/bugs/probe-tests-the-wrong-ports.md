# `doctor --probe` tests ports that the bus does not use

Status: fixed

**Found by:** a tester of the operator's tools, on real processes.

**How it showed.** It passed a publisher's host whose firewall shut `unicast_ports`, and failed firewalls that were set as the manual says, in 2 runs of 2 each. Its cure named ephemeral ports.

**Cause.** Its unicast went between two ephemeral ports, both ways at once.

**Fix.** Each end asks the other at one of its `unicast_ports`, as a desk would, and is answered from there. A host that cannot be asked may be a desk. So that is only a warning if it has no publisher now, and the other way works. All three real cases were then judged rightly, twice each.

**Test.** `a_firewall_that_keeps_desks_from_the_publishers_ports` and `firewalls_that_let_through_only_what_the_bus_needs`.

**Cost.** Both ends need this build. The probe holds the last free port of `unicast_ports` for under two seconds, and skips unicast if none is free.

**Attacked by someone else:** The three first cases were judged rightly twice each, and seven more arrangements of firewalls, publishers and ports once each, on real processes. If `unicast_ports` is one port, a publisher that starts during the probe fails for want of it (2 runs of 2).
