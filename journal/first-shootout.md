> Superseded by [the present figures](../docs/performance.md).

# The first shootout: the full tables

These are from before 0323831, and so of the earlier recovery.

What `bench/run --seconds 3` printed at 1f97adc, on one 32-core AMD EPYC virtual machine. Some cases were run again at e1c2e15 on a second. A cell is the
median of three runs, with the worst in brackets where it is over 10% worse. Shootout CPU is seconds per 3 s, and [its README](../bench/shootout/README.md)
defines the columns. [The first measurements](first-measurements.md) say what to make of them.

## desk

Each desk has a CPU of its own. The last four rows are from the second machine. The hosts withheld CPUs for 27 s and 130 s in all, the first counting the `publisher` runs too.

| desk | msg/s each | packets/s each | cores each | MiB each | lost | broken promises | p50 ms | p99.9 ms | current after, s | busiest publisher, cores |
|---|---|---|---|---|---|---|---|---|---|---|
| one desk | 411,965 | 82,789 | 0.387 | 11 (16.7) | 0 | 0 | 0.736 (0.834) | 15.5 (122) | 0 | 0.79 (0.887) |
| twice the load | 841,241 | 168,373 | 0.562 | 12.1 | 0 | 0 | 0.732 | 16.7 (19.9) | 0 | 0.79 |
| three on a host | 401,834 | 95,787 | 0.422 | 48 (69.5) | 0 | 0 | 0.703 | 771 (1,278) | 0 | 0.864 |
| paused for 5 s | 411,700 | 81,187 | 0.308 | 35.8 (40.7) | 0 | 0 | 0.637 | 10.1 (14.5) | 1.98 | 0.806 |
| one desk | 411,965 | 82,923 | 0.393 | 11.7 (35) | 0 | 0 | 0.932 (1.33) | 18.8 (558) | 0 | 0.771 (0.857) |
| twice the load | 841,241 | 168,403 | 0.585 | 14 (16.5) | 0 | 0 | 0.801 | 23.6 (28) | 0 | 0.785 |
| three on a host | 401,834 | 95,734 | 0.43 | 19.7 (46) | 0 | 0 | 0.748 | 120 (151) | 0 | 0.838 |
| paused for 5 s | 411,700 | 81,227 | 0.35 | 41.1 | 0 | 0 | 0.671 | 8.45 (16.2) | 2.02 (2.9) | 0.8 |

## desk-unpinned

Desks share their CPUs with the publishers and the switches.

| desk | msg/s each | packets/s each | cores each | MiB each | lost | broken promises | p50 ms | p99.9 ms | current after, s | busiest publisher, cores |
|---|---|---|---|---|---|---|---|---|---|---|
| one desk | 411,965 | 82,773 | 0.434 | 10 | 0 | 0 | 0.802 | 3.24 (5.47) | 0 | 0.803 |
| twice the load | 841,241 | 179,607 | 1.19 | 60.2 (70.2) | 0 | 0 | 1,147 (1,993) | 4,090 (4,968) | 0 | 0.943 |
| three on a host | 401,834 | 95,838 | 0.47 | 10.9 (12.5) | 0 | 0 | 0.864 | 10 (19.6) | 0 | 0.858 |
| paused for 5 s | 411,700 | 85,671 | 0.511 | 36.6 | 0 | 0 | 0.78 | 2.98 (3.78) | 6.25 (6.97) | 0.822 |

## publisher

Cores include making the messages, and a call includes reading the clock around it.

| publisher | call p50 ns | call p99 ns | call p99.9 ns | call max ns | cores | packets/s | MiB | window, MiB of payload | a desk's cores | loss notices |
|---|---|---|---|---|---|---|---|---|---|---|
| steady | 81 | 341 | 655 | 244,735 (319,487) | 0.666 | 36,338 | 506 | 423 | 0.165 | 0 |
| flushing | 90 | 291 | 523 | 704,511 (856,063) | 0.606 | 39,390 | 506 | 423 | 0.172 | 0 |
| troubled | 90 | 351 | 671 | 136,191 (214,015) | 0.821 | 55,509 | 550 | 423 | 0.182 (0.202) | 0 |
| idle | 0 | 0 | 0 | 0 | 0.00887 | 32 | 5 | 0 | 0.00378 | 0 |

## ten-minutes

One run on a shared Xeon, three desks in the same process. Resident MiB every 30 s, for a window of 423 MiB of payload:
515, 516, 517, 517, 518, 519, 519, 520, 520, 520, 520, 521, 522, 522, 522, 523, 523, 523, 523, 523.

## latency

| system | loss | msg/s | delivered % | silent | noticed | dup/order/corrupt | p50 ms | p99 ms | p99.9 ms | max ms | stall ms | CPU s pub | CPU s desk | CPU s broker | feedback/s | sent B/B | arrived B/B |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| udp | 0% | 75,000 | 100 | 0 | 0 | 0/0/0 | 0.14 | 0.25 | 0.32 | 0.61 | 0.53 | 1.48 | 0.43 | 0 | 0 | 1.15 | 1.15 |
| aeron | 0% | 75,000 | 100 | 0 | 0 | 0/0/0 | 0.12 | 0.2 | 0.25 | 0.41 | 0.34 | 1.35 | 0.44 | 0 | 22 | 1.11 | 1.11 |
| pgm | 0% | 75,000 | 100 | 0 | 0 | 0/0/0 | 0.13 | 0.24 | 0.31 (0.36) | 0.6 (4.55) | 0.41 (4.47) | 1.48 | 0.45 | 0 | 0 | 1.08 | 1.08 |
| norm | 0% | 75,000 | 100 | 0 | 0 | 0/0/0 | 0.19 | 0.38 | 0.49 | 0.86 (1.07) | 0.72 (0.96) | 2.52 | 1.08 | 0 | 0 | 1.3 | 1.3 |
| nats | 0% | 75,000 | 100 | 0 | 0 | 0/0/0 | 0.33 | 1.08 (1.28) | 2.03 (2.56) | 3.89 (4.94) | 1.16 | 1.3 | 1.22 | 5.26 | 8,030 | 5.68 | 1.13 |
| lineside | 0% | 75,000 | 100 | 0 | 0 | 0/0/0 | 0.14 | 0.26 | 0.54 | 0.76 | 0.67 (0.75) | 1.46 | 0.49 | 0 | 33.5 | 1.1 | 1.08 |
| udp | 1% | 75,000 | 98.997 (98.977) | 9,028 | 0 | 0/0/0 | 0.16 | ∞ | ∞ | ∞ | 1.95 (4.25) | 1.76 (1.94) | 0.51 | 0 | 0 | 1.15 | 1.15 |
| aeron | 1% | 75,000 | 100 | 0 | 0 | 0/0/0 | 0.14 | 0.48 | 0.69 (0.77) | 1.16 (1.79) | 0.95 (1.44) | 1.6 | 0.6 | 0 | 1,773 | 1.16 | 1.16 |
| pgm | 1% | 75,000 | 100 | 0 | 0 | 0/0/0 | 0.14 | 0.47 | 2.23 | 2.94 (4.9) | 2.85 (4.83) | 1.57 | 0.67 | 0 | 730 | 1.13 | 1.13 |
| norm | 1% | 75,000 | 100 | 0 | 0 | 0/0/0 | 0.2 | 0.57 | 0.84 | 1.51 (1.86) | 1.37 (1.64) | 2.59 | 1.13 | 0 | 428 | 1.32 | 1.32 |
| nats | 1% | 75,000 | 100 | 0 | 0 | 0/0/0 | 0.34 | 3.21 (71.3) | 77.6 (92.3) | 82.5 (97.9) | 66 (78.4) | 1.51 (1.79) | 1.09 | 5.03 | 7,810 | 5.72 | 1.14 |
| lineside | 1% | 75,000 | 100 | 0 | 0 | 0/0/0 | 0.14 | 0.35 | 0.52 (0.67) | 1.2 (2.14) | 0.69 (1.23) | 1.44 (1.59) | 0.54 (0.59) | 0 | 770 | 1.14 | 1.13 |

## fanout

| system | loss | msg/s | delivered % | silent | noticed | dup/order/corrupt | p50 ms | p99 ms | p99.9 ms | max ms | stall ms | CPU s pub | CPU s desk | CPU s broker | feedback/s | sent B/B | arrived B/B |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| udp | 1% | 150,000 | 98.994 (98.986) | 22,613 | 0 | 0/0/0 | 0.42 | ∞ | ∞ | ∞ | 4.76 (6.73) | 0.49 | 0.18 | 0 | 0 | 1.13 | 1.13 |
| aeron | 1% | 150,000 | 100 | 0 | 0 | 0/0/0 | 0.59 | 1.8 | 2.69 | 102 | 102 | 0.76 (0.84) | 0.95 | 0 | 3,914 | 1.4 | 8.99 |
| aeron-per-topic | 1% | 150,000 | 100 | 0 | 0 | 0/0/0 | 0.52 | 1.74 | 5.24 | 102 | 102 | 1.2 | 0.68 | 0 | 3,017 | 1.31 | 1.33 |
| pgm-per-topic | 1% | 150,000 | 100 | 0 | 0 | 0/0/0 | 0.5 | 2.16 | 5.9 | 25.6 (29.3) | 12.8 (18.5) | 1.65 | 0.84 | 0 | 1,190 | 1.44 | 1.44 |
| norm | 1% | 150,000 | 100 | 0 | 0 | 0/0/0 | 0.56 | 1.74 | 5.37 | 13 | 13 | 0.76 | 0.97 | 0 | 116 | 1.27 | 8.12 |
| nats | 1% | 150,000 | 100 | 0 | 0 | 0/0/0 | 1 | 4.72 | 81.8 | 116 | 93.2 (112) | 0.38 | 0.82 | 12.5 | 2,109 | 6.89 | 1.15 |
| lineside | 1% | 150,000 | 100 | 0 | 0 | 0/0/0 | 0.5 (0.57) | 0.92 (1.05) | 1.21 | 9.62 | 7.52 | 0.76 | 0.35 | 0 | 170 | 2.33 | 2.34 |

## fanout-again

On the second machine.

| system | loss | msg/s | delivered % | silent | noticed | dup/order/corrupt | p50 ms | p99 ms | p99.9 ms | max ms | stall ms | CPU s pub | CPU s desk | CPU s broker | feedback/s | sent B/B | arrived B/B |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| aeron | 1% | 150,000 | 100 | 0 | 0 | 0/0/0 | 0.57 | 1.74 | 2.49 | 5.53 (102) | 5.16 (102) | 0.74 | 0.96 | 0 | 3,780 | 1.4 | 8.98 |
| aeron-per-topic | 1% | 150,000 | 100 | 0 | 0 | 0/0/0 | 0.5 | 1.67 | 5.37 | 102 | 101 | 1.15 | 0.7 | 0 | 2,989 | 1.31 | 1.32 |
| lineside | 1% | 150,000 | 100 | 0 | 0 | 0/0/0 | 0.52 | 0.97 | 1.21 | 9.56 | 1.92 (3.56) | 0.9 | 0.39 | 0 | 166 | 2.33 | 2.34 |

## fanout-300k

| system | loss | msg/s | delivered % | silent | noticed | dup/order/corrupt | p50 ms | p99 ms | p99.9 ms | max ms | stall ms | CPU s pub | CPU s desk | CPU s broker | feedback/s | sent B/B | arrived B/B |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| udp | 1% | 300,000 | 99.004 (99) | 44,792 | 0 | 0/0/0 | 0.5 | 6.16 (7.08) | ∞ | ∞ | 7.02 | 0.67 | 0.23 | 0 | 0 | 1.11 | 1.11 |
| aeron-per-topic | 1% | 300,000 | 100 | 0 | 0 | 0/0/0 | 0.62 | 2 | 3.93 | 102 | 101 | 1.43 | 0.77 | 0 | 4,573 | 1.27 | 1.28 |
| norm | 1% | 300,000 | 100 (72.655) | 0 (1,228,028) | 0 | 0/0/0 | 0.87 (159) | 51.4 (∞) | 98.6 (∞) | 151 (∞) | 87.1 (1,740) | 1.24 (2.89) | 1.12 (1.33) | 0 | 218 (825) | 1.25 (2.18) | 7.99 (12.6) |
| lineside | 1% | 300,000 | 100 | 0 | 0 | 0/0/0 | 0.59 | 1.44 (3.93) | 2.29 (6.42) | 8.8 (10.5) | 2.53 (4.95) | 1.22 | 0.5 | 0 | 2,203 (2,700) | 1.46 | 1.46 |

## fanout-600k

Desks stop waiting 1 s after the last send. On the second machine Lineside delivered everything too, with a p99 of 2.1 (7.73) ms.

| system | loss | msg/s | delivered % | silent | noticed | dup/order/corrupt | p50 ms | p99 ms | p99.9 ms | max ms | stall ms | CPU s pub | CPU s desk | CPU s broker | feedback/s | sent B/B | arrived B/B |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| udp | 1% | 600,000 | 99 (98.987) | 89,757 | 0 | 0/0/0 | 0.56 (0.77) | 65 (∞) | ∞ | ∞ | 3.14 | 0.96 | 0.34 | 0 | 0 | 1.09 | 1.09 |
| aeron-per-topic | 1% | 600,000 | 80.261 (0) | 0 (301,341) | 0 | 0/0/0 | 1.25 (∞) | ∞ | ∞ | ∞ | 101 (1,848) | 2.77 (3.79) | 1.33 (1.8) | 0 | 108,522 (224,237) | 1.78 (∞) | 1.53 (2.83) |
| lineside | 1% | 600,000 | 100 | 0 | 0 | 0/0/0 | 0.85 (0.98) | 1.87 (2.29) | 2.88 (3.54) | 7.98 (9.77) | 3.41 (4.71) | 1.33 | 0.5 | 0 | 3,279 (3,688) | 1.2 | 1.2 |

## fanout-other

| system | loss | msg/s | delivered % | silent | noticed | dup/order/corrupt | p50 ms | p99 ms | p99.9 ms | max ms | stall ms | CPU s pub | CPU s desk | CPU s broker | feedback/s | sent B/B | arrived B/B |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| udp | 0% | 150,000 | 100 | 0 | 0 | 0/0/0 | 0.42 | 0.77 | 0.88 (0.98) | 2.98 (3.33) | 2.89 (3.3) | 0.44 | 0.16 | 0 | 0 | 1.13 | 1.13 |
| aeron-per-topic | 0% | 150,000 | 100 | 0 | 0 | 0/0/0 | 0.46 | 0.8 | 0.97 | 2.13 (2.48) | 1.89 (2.19) | 0.88 | 0.61 | 0 | 1,359 | 1.25 | 1.25 |
| lineside | 0% | 150,000 | 100 | 0 | 0 | 0/0/0 | 0.48 | 0.87 | 1.03 | 1.66 (2.06) | 1.45 (1.94) | 0.85 | 0.31 | 0 | 156 | 1.32 | 1.33 |
| udp | 1% shared | 150,000 | 99.005 (99.002) | 22,371 | 0 | 0/0/0 | 0.41 | 0.84 (1.31) | ∞ | ∞ | 0.96 (2.24) | 0.47 | 0.16 | 0 | 0 | 1.13 | 1.12 |
| aeron-per-topic | 1% shared | 150,000 | 100 | 0 | 0 | 0/0/0 | 0.46 | 1.41 | 4.98 | 102 | 101 | 0.93 (1.03) | 0.62 | 0 | 2,569 | 1.26 | 1.25 |
| lineside | 1% shared | 150,000 | 100 | 0 | 0 | 0/0/0 | 0.51 | 0.95 | 1.21 | 8.56 | 2.31 (2.57) | 0.77 | 0.38 | 0 | 166 | 2.33 | 2.32 |

## crowd

| system | loss | msg/s | delivered % | silent | noticed | dup/order/corrupt | p50 ms | p99 ms | p99.9 ms | max ms | stall ms | CPU s pub | CPU s desk | CPU s broker | feedback/s | sent B/B | arrived B/B |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| aeron | 1% | 5,000 | 100 | 0 | 0 | 0/0/0 | 0.54 | 3.01 | 4.19 | 104 | 104 | 0.6 | 0.14 | 0 | 4,604 | 2.18 | 2.18 |
| pgm | 1% | 5,000 | 100 | 0 | 0 | 0/0/0 | 0.64 | 2.62 | 4.98 (6.29) | 17.8 (24.4) | 17.7 (24.4) | 0.82 | 0.14 | 0 | 2,643 | 2.63 | 2.63 |
| norm | 1% | 5,000 | 100 | 0 | 0 | 0/0/0 | 0.8 | 3.21 | 5.37 | 20.2 (23.7) | 19.6 (22.6) | 1.14 | 0.21 | 0 | 971 | 1.9 | 1.9 |
| nats | 1% | 5,000 | 100 | 0 | 0 | 0/0/0 | 7.21 | 16.8 | 48.2 (55.6) | 127 (188) | 94.5 | 0.33 (0.37) | 0.14 | 7.92 | 507 (787) | 227 | 1.13 |
| lineside | 1% | 5,000 | 100 | 0 | 0 | 0/0/0 | 0.57 | 1.08 | 1.84 | 6.77 (7.69) | 6.74 (7.69) | 0.41 (0.46) | 0.11 | 0 | 526 | 1.63 | 1.62 |
| aeron | 1% shared | 5,000 | 100 | 0 | 0 | 0/0/0 | 0.54 | 1.84 | 2.56 | 3.44 (4.49) | 3.33 (4.25) | 0.28 | 0.093 | 0 | 1,723 | 1.17 | 1.16 |
| pgm | 1% shared | 5,000 | 100 | 0 | 0 | 0/0/0 | 0.57 | 7.21 (9.96) | 13.9 (16.5) | 24.1 (45.4) | 22.8 (43.5) | 0.37 (0.44) | 0.079 | 0 | 2,006 | 1.34 | 1.33 |
| norm | 1% shared | 5,000 | 100 | 0 | 0 | 0/0/0 | 0.74 | 3.34 | 4.72 | 6.04 | 5.72 | 0.61 | 0.18 | 0 | 1,220 (1,435) | 1.46 | 1.45 |
| nats | 1% shared | 5,000 | 100 | 0 | 0 | 0/0/0 | 4.46 | 13.9 (18.4) | 24.6 (29.4) | 28.6 (33.1) | 22 | 0.29 | 0.15 | 8.65 | 714 | 227 | 1.13 |
| lineside | 1% shared | 5,000 | 100 | 0 | 0 | 0/0/0 | 0.54 | 0.95 | 1.77 | 2.66 (4.07) | 2.06 (2.35) | 0.34 | 0.093 | 0 | 366 | 1.56 | 1.53 |

## ceiling

On the second machine Lineside passed three runs at 600,000 too, with a p99 of 2.88 (7.6) ms.

| system | loss | msg/s | delivered % | silent | noticed | dup/order/corrupt | p50 ms | p99 ms | p99.9 ms | max ms | stall ms | CPU s pub | CPU s desk | CPU s broker | feedback/s | sent B/B | arrived B/B |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| aeron | 1% | 500,000 | 100 | 0 | 0 | 0/0/0 | 0.34 | 2.29 (3.47) | 4.46 (10.7) | 6.74 (15.5) | 2.73 (8.46) | 2.38 | 1.8 | 0 | 10,129 | 1.15 | 1.15 |
| pgm | 1% | 300,000 | 100 | 0 | 0 | 0/0/0 | 0.23 | 1.84 (2.42) | 3.54 (6.03) | 6.29 (7.77) | 5.66 | 2.27 | 1.31 | 0 | 2,378 | 1.12 | 1.12 |
| norm | 1% | 300,000 | 100 | 0 | 0 | 0/0/0 | 0.36 | 0.87 | 1.38 | 2.41 (2.78) | 2.14 (2.38) | 2.96 | 1.68 | 0 | 482 | 1.24 | 1.24 |
| nats | 1% | 400,000 | 100 | 0 | 0 | 0/0/0 | 0.74 (0.82) | 7.6 (9.44) | 23.6 | 28.1 | 22.4 | 1.41 | 1.74 | 6.13 | 8,201 | 5.64 | 1.13 |
| lineside | 1% | 600,000 | 100 | 0 | 0 | 0/0/0 | 0.42 (0.49) | 2.06 (3.47) | 7.73 | 12 (25.5) | 2.31 | 2.61 | 1.51 | 0 | 4,388 | 1.22 | 1.19 |

## ceiling-clean

| system | loss | msg/s | delivered % | silent | noticed | dup/order/corrupt | p50 ms | p99 ms | p99.9 ms | max ms | stall ms | CPU s pub | CPU s desk | CPU s broker | feedback/s | sent B/B | arrived B/B |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| udp-packed | 0% | 600,000 | 100 | 0 | 0 | 0/0/0 | 0.22 | 0.47 | 0.67 | 1.03 (1.66) | 0.89 (1.33) | 2.23 | 1 | 0 | 0 | 1.05 | 1.05 |
| lineside | 0% | 750,000 | 100 | 0 | 0 | 0/0/0 | 0.41 | 1.61 (2.06) | 4.19 (6.95) | 5 (8.68) | 2.04 | 2.57 | 1.38 | 0 | 32 | 1.17 | 1.17 |
