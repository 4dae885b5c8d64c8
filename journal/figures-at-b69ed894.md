> Superseded by [the present figures](../docs/performance.md).

# Figures: 72cf84a4 ("old") against b69ed894 ("new")

Real, release builds, 32 cores of AMD EPYC, in turn (old 1, new 1, old 2, ...), the whole 20 s of workloads/peak.toml, `--net multicast`. Each run has its own random seed.
Core-seconds that the host withheld in each round of all four scales (about 175 s): old 73.54, 13.42, 5.37; new 8.63, 6.89, 20.04. No run reached its timeout.

Columns: messages, lost, p50, p99, p99.9, p99.9 with the start, start freeze, later freeze (ms). "inf" is the report's "infinite".

## --rate-div 3 --desk-div 100
| Run | Seed | all | to the worst | Violations | Verdict |
|---|---|---|---|---|---|
| old 1 | 20191 | 37,575,147 109,548 252.808 11829.503 inf inf 900.189 inf | 2,698,752 20,752 323.828 12394.266 inf inf 345.913 inf | late 2626 | FAILED |
| old 2 | 25884 | 38,411,889 0 6.609 5409.509 7001.444 6975.061 764.104 7406.289 | 3,981,116 0 833.968 6992.845 7353.209 7348.104 331.296 7406.289 | none | LATE, 12 desks |
| old 3 | 6112 | 39,393,422 1,463,769 105.689 inf inf inf 3725.109 inf | 3,140,998 118,649 174.574 inf inf inf 3310.602 inf | late 8084, publish_waited 1 | FAILED |
| new 1 | 31246 | 37,942,540 0 3.957 149.253 320.964 698.588 1252.672 1199.797 | 3,616,535 0 4.358 264.680 337.545 336.217 158.699 379.936 | none | LATE, 11 desks |
| new 2 | 21992 | 36,706,658 0 3.868 41.605 79.516 618.323 1326.383 1207.875 | 3,491,076 0 3.790 56.761 100.378 107.528 251.399 134.095 | none | LATE, 10 desks |
| new 3 | 620 | 35,818,850 0 3.849 42.305 81.589 782.939 1554.599 1512.864 | 2,630,152 0 4.400 66.694 132.094 1452.301 1554.599 1512.864 | none | LATE, 8 desks |

## --rate-div 10 --desk-div 100
| Run | Seed | all | to the worst | Violations | Verdict |
|---|---|---|---|---|---|
| old 1 | 4262 | 10,568,892 0 4.225 35.443 45.441 45.714 88.357 97.267 | 695,474 0 5.076 36.804 46.339 46.440 65.519 78.247 | none | PASSED |
| old 2 | 23938 | 11,460,925 0 1.736 26.513 40.796 41.733 83.452 92.765 | 834,085 0 1.829 31.223 43.316 43.315 54.065 61.639 | none | PASSED |
| old 3 | 30657 | 10,910,756 0 4.218 35.970 46.136 46.771 92.982 118.996 | 841,814 0 4.484 36.580 47.959 48.011 71.269 109.767 | none | PASSED |
| new 1 | 8139 | 11,444,864 0 1.664 4.438 8.902 28.900 95.475 28.549 | 846,099 0 1.654 4.541 11.372 52.331 75.756 27.896 | none | PASSED |
| new 2 | 12821 | 10,624,380 0 1.675 4.973 9.508 16.597 67.278 24.033 | 827,175 0 1.692 5.144 11.875 14.099 30.498 21.675 | none | PASSED |
| new 3 | 8299 | 10,736,145 0 1.792 5.437 10.129 29.349 79.963 26.294 | 856,058 0 1.828 6.645 14.732 16.992 33.241 26.294 | none | PASSED |

## --rate-div 1000 --desk-div 2
| Run | Seed | all | to the worst | Violations | Verdict |
|---|---|---|---|---|---|
| old 1 | 10562 | 4,540,051 68 51.665 4489.704 7491.190 8493.290 inf inf | 9,404 21 56.892 8193.382 8956.174 inf 10031.358 inf | false_alarm 180 | FAILED |
| old 2 | 29653 | 4,612,815 0 17.450 621.208 2579.903 3357.302 6699.439 6680.561 | 8,795 0 17.750 4227.858 5279.231 6667.757 6699.439 6680.561 | false_alarm 88 | FAILED |
| old 3 | 10705 | 4,567,927 0 36.491 1338.529 4546.887 5788.436 8443.735 8385.574 | 8,277 0 47.903 6777.995 7482.638 8232.021 7924.815 8385.574 | false_alarm 49 | FAILED |
| new 1 | 17416 | 4,589,534 0 12.292 108.160 358.936 1269.584 3236.483 2886.185 | 9,634 0 15.937 427.819 1342.177 2944.401 3090.836 2813.764 | false_alarm 183 | FAILED |
| new 2 | 25419 | 4,618,984 0 15.013 729.212 2231.027 2924.233 6165.833 6003.514 | 9,662 0 17.732 3949.836 4946.882 6039.798 6165.833 6003.514 | false_alarm 139 | FAILED |
| new 3 | 29168 | 4,560,223 4,579 36.737 5796.260 9117.209 inf inf inf | 8,764 107 31.706 9053.596 inf inf inf inf | late 203, false_alarm 38 | FAILED |

## --rate-div 1000 --desk-div 1
| Run | Seed | all | to the worst | Violations | Verdict |
|---|---|---|---|---|---|
| old 1 | 18309 | 9,161,649 3,336,957 17495.213 inf inf inf inf inf | 7,797 4,440 inf inf inf inf inf inf | unsettled 44910, late 1623977, early_notice 472, false_alarm 60 | FAILED |
| old 2 | 18315 | 9,136,747 2,820,686 14132.037 inf inf inf inf inf | 8,751 4,581 inf inf inf inf inf inf | unsettled 27087, late 1476688, early_notice 1150, false_alarm 146 | FAILED |
| old 3 | 30591 | 9,222,387 2,192,509 8946.050 inf inf inf inf inf | 10,575 5,280 20197.734 inf inf inf inf inf | unsettled 19246, late 1096204, early_notice 611, resumed 605, false_alarm 121 | FAILED |
| new 1 | 7590 | 9,217,370 2,513,763 16678.051 inf inf inf inf inf | 8,886 4,613 inf inf inf inf inf inf | unsettled 9820, late 1138031, early_notice 167, resumed 48, false_alarm 206 | FAILED |
| new 2 | 14551 | 9,182,623 2,901,984 18045.144 inf inf inf inf inf | 9,888 1,504 16171.423 inf inf inf inf inf | unsettled 22909, late 1283020, early_notice 225, resumed 3369, false_alarm 338 | FAILED |
| new 3 | 29395 | 9,108,341 3,964,391 26239.854 inf inf inf inf inf | 11,331 9,540 inf inf inf inf inf inf | unsettled 4828, late 1368812, early_notice 801, resumed 5279, false_alarm 17 | FAILED |

No gain is shown at 540 or 1,080 desks. `resumed` came in all three new runs at 1,080 desks (48 to 5,279), and in one old run (605). It is not traced.
