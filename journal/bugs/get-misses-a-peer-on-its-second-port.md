# `get --peers` prints a part of the state, and gives 0, after an ordinary restart

Status: fixed

**Found by:** a tester of the operator's tools, on real processes.

**How it showed.** In 9 runs of 750 at 1% loss, with one publisher on its host's second port.

**Cause.** A watch was complete after 160 ms, which is three heartbeats. In that time such a port had had one knock, and a peer whose name was slow to look up had had none.

**Fix.** Each port of a peer gets six knocks 25 ms apart, or fewer if it answers. No watch is complete, and `sub` does not stop, until every peer has been looked up once and has had them. Only `--expect` can tell a host that answers none from one with no publisher.

**Test.** `a_watch_is_not_complete_until_every_port_of_its_peers_has_had_several_knocks`. The tester's case then gave the whole state in 250 runs of 250, at 5% loss.

**Cost.** As a desk starts, up to five more knocks at each port of each peer. A name service that hangs delays its first `Synced` until the look-up fails.

**Attacked by someone else:** short cuts and dead peers, on real processes. A cut of 60 ms held, unless it lost an ARP request: then `get` printed a part and gave 0 (5 of 5). So it did with 24 or more peers down and a stock buffer (14 of 14), which an older build got right. A knock that never leaves the host counts as tried.
