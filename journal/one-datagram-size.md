# One datagram size

[Each desk used to search for its path's MTU](path-mtu.md), and publishers split long packets for those behind tunnels. That took probes, fillers, fragments and rules for when each might be sent.
The probes could themselves flood a narrow link.

The default is now 1,252 bytes, which fits an MTU of 1,280, as QUIC's does. The search and the fragments are gone. Only `doctor` still sends a probe.

## What it costs

Simulated, on `peak-slice`, 0.3 s into one draw:

| `max_datagram` | Data packets a second | A desk's cores: mean, most | The busiest publisher's |
|---|---|---|---|
| 1,472 | 204,000 | 0.11, 0.15 | 0.50 |
| 1,252 | 219,000 | 0.12, 0.17 | 0.55 |

Most packets leave before they are full, so only 7% more are sent. The slice has a fifth of a desk's load, which puts the cost at 4 to 5% of a core at the peak. We had allowed 5%.
That is an estimate from two digits, and should be measured at full size.

## A site that sets more

f6e956b told sites to set `max_datagram` to their network's MTU less 28, and that a tunnel needed no setting. With the search gone, such a site lost every long message at a desk behind a tunnel,
and the desk called its publisher silent.

| Option | |
|---|---|
| Say so in the changelog | A note is no cure for a loss |
| Let IP fragment | It needs ICMP or a willing router, and many NATs drop the result. Not built |
| Bring back the search | Its probes could flood a link. Not built |
| **Cut pieces, replays and shadows to the default size** | Chosen. It has no state, and changes nothing for a bus with the default and no key |

The desk then fetches whatever its lanes cannot bring. On the fake clock, with a feed of 2.2 MB/s, nothing is lost (`scenarios/tunnels.rs`, one draw):

| The longest wait, ms: behind the tunnel, and beside it | 1,472 | 8,972 |
|---|---|---|
| One desk of three | 232, 2 | 280, 2 |
| Two of nine | 237, 1 | 383, 7 |
| All nine | 277 | 498 |

On jumbo frames a message over about 1,170 bytes is now several records in one packet, and is put together at the desk. That cost was not measured.

**Not solved.** If the tunnel's delay also swings, heavy loss beside a queue is just what a full link shows, and the desk fetches at its least speed. The search could tell the two apart. That test is an expected failure.

`doctor` on the desk finds the cause with a probe. Elsewhere it sees only heavy loss, and says that the size may be why. A desk whose hellos are answered, and whose fetches are not, says so in its report, which shows an MTU under 1,280.
