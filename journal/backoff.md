> Partly superseded by [one recovery design](one-recovery.md): who may NAK, and how a NAK is answered, have changed. The backoff remains.

# A backoff that is zero unless it is needed

**The problem.** When all desks lose the same packet they must not all NAK. When each loses its own, waiting suppresses
nothing and only adds to the tail. NORM and Aeron fix the backoff for the first case.

## The design

The shape is RFC 5401's truncated exponential. Its length is the desk's *own* round trip times the logarithm of the lane's
audience, which the lane's header carries, so a distant desk slows nobody else. That is scaled by a *spread* from 0 to 1,
which the publisher raises for each NAK that another desk had already sent and lowers for each that was news.

## Options

Simulated on `workloads/peak-slice.toml` (seed 11, 4 s) at 2aa5ae7. For shared loss the fault was moved to the publishers'
uplinks. The switches were removed in 0ab2ac5.

| Loss | Parity | Backoff | Worst p99.9 | NAKs for a packet that all lost | Most NAKs a second |
|---|---|---|---|---|---|
| Independent | yes | Always full (`spread=1`) | 2.39 ms | | 341 |
| Independent | yes | **Adaptive** | 1.37 | | 1,304 |
| Shared | yes | None (`spread=0`) | 1.34 | 2.07 | 1,458 |
| Shared | yes | **Adaptive** | 1.43 | 0.05 | 46 |
| Shared | no | None | 2.27 | 108 | 47,000 |
| Shared | no | **Adaptive** | 2.53 | 2.89 | 1,210 |

Each fixed choice loses one case, and the adaptive one is close to the better in both.

## What we got wrong

**One long round trip is information.** It was a queue: every desk answered a publisher's news in the same instant. The
estimate could grow eightfold on one sample, and the backoff with it, which is the likeliest cause of the 36 ms freeze
that every early run had. The estimate is now the
least of three samples, reports are staggered over 8 ms, and no backoff is longer than 5 ms.

**A desk with many gaps is congested, and should not NAK.** After a 2 ms outage it has a gap on every lane at once, and
sending it to the slower fetch path gave `burst-loss.toml` a p99.9 of 18.8 ms (a twentieth of the desks). A struggling desk
now keeps an allowance of 64 NAKs, and the same run gives 6.4 ms.

## Who pays for a repair

A resend is multicast. The exception is a desk that alone asks for a wide gap, or for more than 500 packets a second: it is
answered by unicast, until a second desk asks for the same packet. So no one desk can make the others receive much.

[The repair storm](repair-storm.md) later put a limit on multicast repairs, and narrowed which NAKs raise the spread.
