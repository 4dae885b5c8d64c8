# A switch forgets its groups

**The problem.** When Open vSwitch's table was flushed, desks joined the control group again and nothing else. They then fetched every
message until the next query, 120 s later, while `doctor` and `top` said ok. A desk on a publisher's host heard nothing for that long, and lost 221,105 messages.

There are two halves: noticing, and getting the kernel to say so.

**Noticing.** Heartbeats count each stream's messages, so a lane that should have carried some and was not heard is *silent*
(`subscriber/mapping/silent_lanes.rs`). Only heartbeats that follow each other count as evidence, or every cut would look like a forgetful switch.
The control group has no such witness, so each heartbeat names another host that its publisher hears (`roll_call.rs`).

**Saying so.** The kernel reports a group only when what the whole host wants of it changes. A paused neighbour goes on wanting it.

| Option | |
|---|---|
| Write the IGMP report ourselves | Needs a raw socket, and so privileges. Not built. |
| Join every lane for its one source, since the filter mode can then be flipped by anybody | FRR 8.4 ignored such joins outside 232/8: eight senders, none heard. Used only with `sources`. |
| Give each group a second address, that the publisher copies to on request | Doubles a feed when a table is already full. Not built. |
| All the host's desks leave a silent lane for the same 80 ms | Built. It works with any IGMP, but not beside a paused process. |
| **Block the publisher's address and release it at once** | Built (`transport/reminder.rs`). Linux counts a source that is repeated in one filter as blocked by that many sockets, so an ordinary user can outvote up to nine neighbours. The release goes out as a report. |

**Wrong guesses.**

- We took that report for harmless. On FRR 8.4 it ends forwarding from *every* source of the group: three senders that were being heard stopped within 2 s. So it is sent only when the
  publisher's `ttl` is 1. A routed desk beside a paused one, without `sources`, stays on unicast until the next query.
- A lane first counted as starved of table room only if it was never heard. Open vSwitch drops its oldest group for each new one, so with ten entries
  every lane was heard now and then. It now counts when it is found silent a third time.
- Leaving for a moment is not harmless either. After a failure of PIM, FRR took 9 s or more to bring back a control group that the desk had kept leaving, in five runs of seven.
  A process that is its group's only holder now just reports it again, and was back in 0.25 s in four runs of four.
- Unicast copies made lanes look heard, and copies stop only when a lane is heard by multicast. Each would have waited for the other.

**Measured** on Open vSwitch 3.1 with no querier: 2 publishers, 6 desks, 2,000 messages a second, on a busy machine (`make test-networks CASES='forgotten switch-restart no-querier'`).
Every desk was back on multicast within 0.7 to 1.9 s, as sampled four times a second, and nothing was lost. While lanes were looked at only twice a second, one took 2.3 s.

**Simulated,** with `peak.toml` at `--rate-div 100` and a `forget` of 10 ms on every rack: all 1,080 subscribers were current 1.7 s later, and nothing was lost.
