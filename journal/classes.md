# Two classes of traffic

**The problem.** Catch-up fills the queue that live messages wait in. Switches can let one pass the other, but marking only long unicast packets from outside lost 86,815 of
130,000 messages after a 3 s cut: the short packets that timed the path overtook the long ones, which were then asked for again.

**The rule** is that whatever times a class travels in it (`Purpose::is_catch_up`). All replays are in the lower class, the empty ones too, and so is everything on a shadow.
Requests stay in the upper one, since they go the other way. Both settings default to unmarked, because a network may drop or police marks that it does not expect.

A socket's mark is changed when the class does, which costs a system call only if the two differ. A mark on each datagram would cost every sender a control message.

**Simulated:** 4 publishers, 20,000 messages a second, 8 hosts with two desks each behind 200 Mbit/s ports. One desk of a host is paused for 3 s, and the other is timed
(`lineside-lab sim lab/lineside-sim/tests/classes.toml`, and the changes named in it).

| Paused | Queues | The neighbour's p99.9 | Current after |
|---|---|---|---|
| Nobody | 2 | 1.08 ms | |
| One desk | 1 | 9.7 ms | 0.92 s |
| One desk | 2 | 1.09 ms | 0.96 s |
| Eight | 1 | 33.5 ms | 1.32 s |
| Eight | 2 | 1.10 ms | 1.31 s |

The aim is at most a tenth more than with nobody paused. A crowd missed it, at 1.30 ms, before recovery was rewritten.

**Real,** through a 20 Mbit/s port of Open vSwitch (`make test-networks CASES=classes`): 6.6 ms with two queues, 46 ms with one, and 77 ms with one and no marks. Nothing was lost, and the desk was current after 2.0, 2.7 and 2.0 s.
The machine was busy enough to give 14 ms with no pause at all, so this cannot show a tenth.
