# Two classes of traffic

**The problem.** Catch-up fills the queue that live messages wait in. Switches can let one pass the other, but marking only long unicast packets from outside lost 86,815 of
130,000 messages after a 3 s cut: the short packets that timed the path overtook the long ones, which were then asked for again.

**The rule** is that whatever times a class travels in it (`Purpose::is_catch_up`). All replays are in the lower class, the empty ones too, and so is everything on a shadow.
Requests stay in the upper one, since they go the other way. Both settings default to unmarked, because a network may drop or police marks that it does not expect.

A socket's mark is changed when the class does, which costs a system call only if the two differ. A mark on each datagram would cost every sender a control message.

**Simulated:** 4 publishers, 20,000 messages a second, 8 hosts with two desks each behind 200 Mbit/s ports. One desk of a host is paused for 3 s, and the other is timed
(`lineside-lab sim crates/lineside-sim/tests/classes.toml`, and the changes named in it).

FIGURES

The simulator must say when a packet will leave as it is queued, so a packet of the lower class waits as if the upper one kept its recent rate (`network/lower_class.rs`).
