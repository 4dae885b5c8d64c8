# With a key, unicast that was overtaken was dropped as a replay

Status: fixed

**How it showed.** On `Opener` and `Sealer`: a datagram was refused if one other overtook it, and 1,024 had gone to other desks between the two.
`catch_up_dscp` asks the switches for just that.

**Cause.** A sender has one counter for all its unicast, and the receiver's window was a distance in counters.

**Fix.** For unicast the receiver keeps the last 960 counters that came to it, however far apart. The wire is unchanged.

**Tests.** `a_datagram_that_one_other_has_overtaken_...` and `a_queue_that_one_datagram_has_overtaken_...`, in `lineside-seal --test replays`.

**Cost.** Up to 4 KiB for each sender.

**Attacked by someone else:** 20,000 counters with jumps, repeats and overtaking, against a set that forgets nothing. It refused just the repeats, and what more than 960 had overtaken.
