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

A site may still set more, but every path must then carry it. A desk that long packets do not reach now loses messages, with notices, where it used to be half a second late once.
Its own `doctor` finds the cause. One that is run elsewhere no longer does.
