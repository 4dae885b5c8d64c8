# Freshness

**The problem.** A desk could be seconds behind and be told nothing. Every sign of health measured what had not
*arrived*, so a message that lay in the socket or the inbox counted as delivered. Worse, the answers to a desk's hellos
come by a second socket. They overtook its unread heartbeats, which were then dropped as old, and a healthy publisher
was called `Silent`.

Real processes on loopback, for 30 s: one publisher of 2,500 messages a second, and an application that spins for
0.8 ms on each. `top` and `stat` were run after 13 s.

| Socket buffer | `round-1` | Now |
|---|---|---|
| 200 KiB | No notice until messages expire. `stat` says running. Only `top` sees it, since overflow leaves a backlog. | `Behind` at a lag of 251 ms. `top` and `stat` say `BEHIND`, by 6.8 and 6.7 s. |
| 16 MiB | `Silent` after 1.9 s, to the end. `top` says ok, and `stat` running, with no backlog. | `Behind` at a lag of 252 ms, and no `Silent`. `top` and `stat` say `BEHIND`, by 7.0 and 6.7 s. |

## A time in every record

Parity covers only the list of records, so a time in the packet's header would be lost with the packet.

| Option | Bytes | |
|---|---|---|
| A whole time in each record | 3 to 5 of about 245 | Over the 1% allowed. |
| The low 16 bits of it | 2 | Ambiguous once a window is over 65 s. |
| The first whole, and then steps of 1 ms | 1, and 1 to 4 more for each packet | **Chosen.** |

On `peak` (simulated, full size, `--duration 1`) publishers send 0.49% more bytes. A first stamp has 2 bytes there, and
5 between two days and six months of uptime, which by arithmetic makes it 0.9%. A draft is cut into packets after it is
written, so the cut rewrites each packet's first stamp, over the end of the packet before.

A Welcome proves that an uptime came no earlier than its Hello left. That errs old by one trip, and by drift as the
proof ages. Taking the latest proof, as succession does, would let one slow Hello age every message for a second, so
the tighter of the old and the new is kept.

The publisher's thread used to give a message the time at which it left the intake. A process stopped at the wrong moment
would have made it seconds too young.

## Behind

Each stream has an uptime before which the application has been handed everything. Heartbeats move it for a quiet
stream, and stamps for one that is working through a backlog. It knows nothing of lanes or fetches, so it cannot share
their mistakes.

- **By topic, not by publisher.** A screen shows topics. The price is that a publisher which dies for good keeps its
  topics behind. From a desk, that cannot be told from a cut.
- **Notices overtake messages.** In sequence, `Behind` would come after the very backlog that it warns of. Nor can it
  come in the middle of a batch, so a slow application gets batches of about 10 ms.
- **A heartbeat says how long the publisher's own backlog has waited**, in its window or its intake. One figure serves all
  its streams, so a quiet topic of a backlogged publisher is behind too.
- **Beyond about 4,000 streams** heartbeats take several beats to list them, and beyond 15,000 quiet topics would be behind
  in turn. Listing 65,536 in each beat would send every desk some 60 Mbit/s. A bit for each stream would still leave
  a stream that moves once a second waiting for its page. A digest lists only those that moved.

## Silent

Kernel timestamps would say exactly how far a desk has read, but they are of the wall clock. So the driver says when a
read emptied the sockets, and only time up to then counts as silence. Succession still counts all the time that the
desk was running, or one that never caught up would never admit a restarted publisher.

## The checker

A desk keeps each age, and each poll that left a topic current, that looks wrong against the schedule. The judge drops
those that a late publisher explains. With streams made to ignore their holes, 97 of 1,000 seeds of
`swarm --promises-only` fail.

## What the audit found

Real processes, `make audit SCENE=slow SEED=9291083`. Each mend has a test that fails without it.

| Seen | Cause | Mend |
|---|---|---|
| `Behind` was 0.2 s late at 0.8 ms a message, and 2.7 s at 20 ms | A batch of notices is handled quickly, which passed for a quick application, so the next had 256 messages | Only messages show its speed, and a batch may only double. This serves every language |
| It was 1.7 s late at 1 s a message | No size can foresee that an application turns slow | A `Batch` reads the clock for each age anyway, so it ends when its time is up |
| `Deaf` came 0.87 s after a cut | Its half second began when the last publisher became `Silent` | It begins with the last heartbeat |
| `Silent`, of a healthy publisher, at a desk with a small socket | The desk had sent no fetch for a second. On the fake clock that happens when answers to hellos have waited for a slow application: the path looks long, and one lost answer is not asked for again in time | An answer that may have lain unread cannot lengthen the round trip |

The longest wait for `Behind`, beyond the message in hand, went from 1,748 ms to 3, and the scene passes.

For the last, we first let a desk beg however long its path seemed. Desks whose path had really become longer then lost messages.

**Not mended.** A copied batch cannot end early. Python and Java could hand the rest back, at the price of a reading of the clock for each message, but C could not.
And a topic that is declared during a cut has no `Behind` until its name comes. Calling `>` behind whenever a publisher is unheard would cover it, but then one
crashed publisher would make every topic stale at every desk. Nor would it cover a publisher that *starts* during the cut. Both are limits in [promises.md](../docs/promises.md).

## What went wrong

- The first test of a slow desk passed with the old rule for silence. Its toy network had one socket, so nothing overtook.
- Every page of names began a survey of all topics, which made a flood of names quadratic. Now news waits for the next
  regular survey, unless an event is about to be handed over.
- `a_path_that_has_become_longer_is_not_rationed_for_good` failed until the estimates of a message's size on the wire
  counted the stamp. It has no margin: without stamps it also failed if its messages were 1, 2 or 4 bytes shorter.
