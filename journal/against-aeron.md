> Superseded by [the present figures](../docs/performance.md).

# The new design against Aeron

[The figures](../docs/performance.md) are of the second of two sets of real runs, each of three runs in turn with f6e956b on 32 idle cores. The second's host withheld CPUs for 4 to 12 s in all in each pass, and the first's for up to 1.2 s.
The interfaces' four sizes ran side by side, as did the two conditions of `ceiling`. `fanout` and `crowd` were not compared without loss.

| The first set, at b7e0bf48, for 2 s | Lineside | f6e956b | Aeron | Aeron with a backoff/linger in µs, one run each |
|---|---|---|---|---|
| `latency`, 400,000 msg/s, 1%: p99, ms | 1.7, 5.6, 1.6 | 55, 29, 9.4 | 3.0, 0.95, 9.4 | 20/50: 0.98. 50/100: 344. 200/400: 1.1 |
| `fanout`, 1%: p99.9 | 6.4, 5.0, 2.1 | 33, 35, 35 | 3.0, 2.7, 2.6 | 100/200: 4.1. 250/500: 2.7. 250/1000: 2.4 |
| `crowd`, 1%: p99.9 | 4.6, 3.1, 2.8 | 2.1, 2.8, 1.9 | 4.1, 4.1, 4.1 | |

In the second set, Aeron's 200/400 gave 1,740, 2.4 and 1.8 in the first row, and the adapter's own 2000/2000 gave 4.5, 4.1 and 5.8 in the last. No interface lost a message in either set.

## Why one publisher sends less than f6e956b's

It [makes no GSO train while 64 KiB wait in its host's queue](back-pressure.md), and at these rates the last batch is often still there. Then `sendmmsg` is 61% of its thread's time.

| A million msg/s of 240 bytes offered, on six cores of a busy machine | Delivered a second | Publisher's ns a message |
|---|---|---|
| As it is | 515,000 to 522,000 | 3,140 to 3,170 |
| Without the rule, one run | 778,000 | 1,650 |
| Sleep 50 µs and look again, one run | 481,000 | 3,250 |
| Allow a queue that is seen to drain within 0.5 ms | 516,000, 565,000 | 3,190, 2,840 |

The rule stays, since without it a shaper drops the ends of trains and reports success. The busiest feed needs 185,000 msg/s.

**Not traced:** why `crowd` sends over twice f6e956b's bytes, and why `latency` at 600,000 msg/s sent 1.55 bytes a byte with no injected loss.
