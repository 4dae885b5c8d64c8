# What the fixes since 6b633558 cost

[docs/performance.md](../docs/performance.md#interfaces) has the table for 9a082615 against 6b633558: real processes, three alternate runs of 2 s on 32 idle cores.

- A publisher's most fell by a fifth: 596,000 to 644,000 messages a second, from 747,000 to 836,000. Large messages cost it 20 to 60% more CPU. The guess is [its watch on the host's own queue](own-queue.md), which asks the kernel as it sends. It was not profiled.
- A subscriber's most, at 1% loss, did not change: 767,000 to 817,000, from 736,000 to 857,000.
- Small messages cost C, Python and Java subscribers 0.2 to 0.6 µs more, since each event is [judged as it is handed over](judging-at-hand-over.md).

The brief's busiest publishers send far less than either ceiling, so the fixes stay.

## The table before: b7e0bf48 against f6e956b

**Real,** on a like machine at b7e0bf48, with offloads off and no loss. One publisher sends one subscriber 200,000 small messages a second, or 105 MB/s of large ones, for 2 s. Every byte came, in every run.
The figures are each whole process's CPU time, with a subscriber's check of the bytes, and a publisher's page faults as its window first fills. They are medians of three runs. The worst run was up to 23% dearer.

```sh
sudo bench/interfaces/run --seconds 2     # --tree DIR measures another checkout
```

| CPU a message: no key, with a key | 32 B, µs | 240 B, µs | 64 KiB, µs | 1 MiB, ms | Over f6e956b's, for each size |
|---|---|---|---|---|---|
| Rust, publishing | 1.4, 1.6 | 1.9, 2.1 | 313, 429 | 5.0, 6.3 | 1.3, 1.1, 1.6, 1.7 |
| C, publishing | 1.4, 1.7 | 1.8, 2.2 | 285, 393 | 5.2, 7.0 | 1.3, 1.1, 1.6, 1.8 |
| Python, publishing | 1.9, 2.0 | 2.3, 2.5 | 320, 444 | 5.4, 6.2 | 1.3, 1.0, 1.7, 1.7 |
| Java, publishing | 1.7, 1.7 | 2.0, 2.6 | 317, 387 | 5.6, 7.4 | 1.3, 1.0, 1.7, 1.8 |
| Rust, subscribing | 0.48, 0.57 | 1.0, 1.2 | 162, 230 | 3.2, 4.0 | 1.6, 1.2, 1.2, 1.5 |
| C, subscribing | 0.50, 0.59 | 1.1, 1.3 | 181, 232 | 3.3, 4.1 | 1.4, 1.4, 1.5, 1.4 |
| Python, subscribing | 1.3, 1.4 | 1.8, 2.2 | 211, 268 | 3.5, 3.8 | 1.3, 1.3, 1.3, 1.4 |
| Java, subscribing | 0.71, 0.83 | 1.4, 1.8 | 252, 286 | 3.9, 4.8 | 1.4, 1.2, 1.2, 1.3 |
| `pub --rate` | 3.2, 3.1 | 3.8, 4.1 | 265, 374 | 4.9, 6.9 | 1.1, 1.0, 1.1, 1.7 |
| `sub --raw` | 0.75, 0.81 | 1.4, 1.7 | 223, 294 | 3.7, 4.7 | 1.1, 1.3, 1.3, 1.4 |
| `record` | 1.6, 1.7 | 2.5, 2.8 | 331, 477 | 6.3, 8.5 | 1.0, 1.0, 1.2, 1.4 |
| `replay --onto` | 2.9, 3.1 | 3.6, 3.8 | 344, 412 | 6.2, 6.9 | 1.2, 1.1, 1.3, 1.7 |
