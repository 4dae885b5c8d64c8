# A desk behind a tunnel whose backlog is expiring never finds the tunnel, and loses the rest

Status: fixed

**How it showed.** In 1 of 7,400 random worlds on the fake clock, a desk behind a tunnel came back from a pause as long as the window, to a feed that had gone quiet. It got only the odd short packet, and most of the window expired before its eyes, with notices.

**Cause.** The cue to probe the MTU is a backlog that does not shrink. This one shrank at every heartbeat, because its oldest messages expired. No probe was ever sent.

**Fix.** A backlog that has just lost messages counts as stuck.

**Test.** `a_tunnel_is_found_though_the_backlog_shrinks_by_expiring` in `scenarios/unicast.rs`, and the world itself, `a_desk_behind_a_tunnel_that_meets_a_busy_publisher_late_soon_stops_losing`.

**Cost.** A desk that comes back after more than a window draws a pair of fillers, 2.7 kB, from each publisher, and at most another each second while it goes on losing.

**Attacked by someone else:** 144 cuts of up to 12 s that end behind a tunnel, with delay and loss. No gap was silent, and at most 0.7 s of the feed expired after the cut.
