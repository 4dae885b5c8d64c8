# The deaf subscribers of one host rejoin together

**The problem.** A switch forgets a port that misses an IGMP query. A subscriber that hears nobody leaves the control group and joins
again, but the kernel reports that only if no other socket on the host holds the group. A supervisor's host has three subscribers, so it
stayed deaf until the next general query, which may be two minutes away.

| Option | |
|---|---|
| Send the IGMP report ourselves | Needs a raw socket, and so privileges. Not built. |
| Heartbeats by unicast, on request | Finds no publisher that is new or restarted. Not built. |
| **All leave for the same 80 ms, every 2 s, by the host's clock** | Chosen (94756f5). The processes still share nothing but the kernel. |

`cargo test -p lineside --test api forgotten` deletes a host's entries from a Linux bridge. Both of its subscribers hear again, and the whole
test took 5 s. With the time away set to nothing, neither had heard after 30 s.

**The price** was that a publisher which appeared in those 80 ms was found that much later, or [never](hanging-test.md#the-last-four-failures) if it had gone before
the kernel allowed the join. That was a silent gap of our own making, which we first wrote down as a limit.

| To close it | |
|---|---|
| Rejoin only after a known publisher has fallen silent | A subscriber that starts during a cut would stay deaf. Not built. |
| Two control groups, left in turn | Twice the heartbeats, at every desk, for good. Not built. |
| **Wait in group 1 meanwhile, where new publishers repeat themselves for 3 s** | Chosen. The kernel makes the changes in order, so the subscriber is always in one of the two, unless a join is refused outright. |

`cargo test -p lineside --test held_up kept_out` never lets the subscriber back in. It gets a new publisher's message, and without the repeats it does not.
**We first got it only half right.** That test stands in for the kernel above the socket's filter. The filter followed the groups that were *wanted*, so it dropped the one group that
the host was still in, and [the audit](audit.md#the-fifth-audit) showed the gap again. It now passes both until the kernel has caught up, which a test in `transport/multicast.rs` holds it to.

Rejoining does not help a host that also runs a publisher, or a paused subscriber, since those go on holding the group.
