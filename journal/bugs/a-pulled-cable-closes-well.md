# With its cable pulled, a publisher closes well

Status: fixed

**Found by:** a tester of the clients, on real processes.

**How it showed.** With no carrier, `close` succeeded and `lineside pub` gave 0, though no packet had left the host, in 4 runs of 4.

**Cause.** The kernel takes such datagrams, and drops them. Only a refusal counted as a failure.

**Fix.** The transport looks for the carrier each time that it is tended. Without one, what it sends counts as failed.

**Test.** `pub_fails_if_its_cable_is_out`, in `operators/pub_sub.rs`.

**Cost.** A close that begins within about a second of the pull can still succeed. On an interface with no carrier it now fails even if all its desks are on the same host, and so it does on one that is marked dormant and yet carries packets.

**Attacked by someone else:** On real processes `close` failed with the cable out, and succeeded if that came back just before or during it, if the publisher began without it, and on an alias (two runs). It fails wrongly on an interface that is left `DORMANT` and still carries packets, though a distant desk had everything (2 runs of 2).
