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

**The price** is that a publisher which appears in those 80 ms is found that much later, or [never](hanging-test.md#the-last-four-failures) if it is gone before
the kernel allows the join. It does not help a host that also runs a
publisher, or a paused subscriber, since those go on holding the group.
