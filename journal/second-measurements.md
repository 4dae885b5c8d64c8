> Superseded by [the present figures](../docs/performance.md).

# Measurements of the second recovery

These are of wire format 3, and "now" means that. The design has since been replaced: [docs/performance.md](../docs/performance.md) has the present figures.
[The first measurements](first-measurements.md) are of the design before it (0323831), and of our classical version (0757000).

## Recovery, simulated at full size

The real protocol code, with default settings and every desk. Each process has one core, and is charged 2 µs a packet received, 3 µs a packet sent and 0.1 µs a message.
p99.9 is the worst healthy desk's. [lab.md](../docs/lab.md#scoring-against-physics) defines *par*, and [FORMAT.md](../workloads/FORMAT.md) *healthy* and *freeze*.
"Now" is one run a row, on a fresh seed, at 05bf26e. A figure in brackets is of another seed at 3ff4edb, two small changes earlier. No run lost a message at a healthy desk or broke a promise.
**Most runs are cut short:** 1.5 to 8.5 s of feed, timed from 0.5 s or so, with the faults brought forward. A whole file has more chances of a long freeze. Par is that of the seed that was run.

```sh
lineside-lab sim workloads/peak.toml --seed N      # or any other file in workloads/ or workloads/rough/
```

| Workload | 0323831 | now | target |
|---|---|---|---|
| `cheap-network` (2.5G ports, no fault) | 12.5 million lost in 5 s | **Missed.** In 3 s nothing is lost, but supervisors fall 3.8 s behind and are not gaining. They take some dispatch desks with them: p99.9 2.6 s | Dispatch desks: p99.9 20 ms, freeze 100 ms. Supervisors: freeze 250 ms |
| `gigabit` (3 racks cut off for 2 s) | Messages lost; not current while the feeds run | **Missed:** 7.0 s with a par of 3.9 (7.3, with 4.9), which is after the shortened feeds had stopped. It was 4.7 s at 0711e47 | Current in 5.1 s (par) |
| `five-percent` | p99.9 5.4 s | Met: 2.7 ms, freeze 23 ms | p99.9 10 ms, freeze 50 ms |
| `shared-outages` | 181 NAKs for a shared loss; p99.9 91 ms | **Missed:** 33 NAKs; p99.9 24 ms, freeze 276 ms (27 NAKs; 11 ms, 22 ms) | 10 NAKs; p99.9 15 ms, freeze 50 ms |
| `hiccups` (stalls of 0.3 s) | Current in 2.75 s; p99.9 56 ms | **Missed:** 1.35 s with a par of 0.76 (1.19). Met: p99.9 1.3 ms, freeze 16 ms | Current in 0.49 s (par); p99.9 10 ms, freeze 50 ms |
| `all-pause`, `core-blink` | `all-pause` current in 1.11 s. With `--held-kib 12288`, neither while the feeds run | **Missed:** 1.35 and 0.42 s (1.25 and 0.50). With the small hold (1.67 and 1.92) | Current in 0.54 and 0.39 s (par), or three times that with the small hold |
| `double` | Collapse within 0.3 s | Met: 5.3 ms, freeze 78 ms (5.6 and 79) | p99.9 25 ms, freeze 100 ms |
| `peak --packet-cost 2` | Collapse within 0.4 s | **Missed:** 11 ms, freeze 192 ms (12 and 115) | p99.9 10 ms, freeze 100 ms |
| `half-away`, `core-outage`, `rack-away` | Current in 8.1, 4.5 and up to 8.5 s | **Missed:** 3.0 s with a par of 1.9 (2.65, with 2.3), and 4.3 s (4.3). Met: (5.5 s) | Current in 1.5, 3.1 and 8.4 s (par) |
| `peak`, `shared-loss`, `bad-day`, `congested-port` | p99.9 1.17 ms | Met: `peak` 1.20 ms (1.17), `shared-loss` (1.18), `congested-port` (1.15). `peak`'s freeze of 24 ms (20) **misses.** A desk's bytes and CPU are 3% up. `bad-day` was not finished | p99.9 1.25 ms, freeze 20 ms; bytes and CPU within 5% of 0323831 |
| The other workloads, at c8b4d2e or just before | Four miss the freeze | Met by `bursty`, `churn`, `crash-loops`, `moving-hot-topics`, `popular-interest` and `untidy-network`. **Missed** by `deep-queue` (66 ms), `uniform-interest` (103), `distant-desks` (107) and `burst-loss` (206). The rest were not run | Freeze 50 ms, and a round trip more at distant desks |

| Random worlds (`lineside-lab swarm`) | 0323831 | now |
|---|---|---|
| `--promises-only --commit 05bf26e`, a million seeds | | **6 lose messages,** 1 to 274 each, with notices. With `--state`, 2 of 100,000 do |
| `--narrow` | 156 of 200 fail | Of 300 from 70000, 122 are stable, and **17 lose what could have been saved** |
| `--large` | 4 of 20 stable; 14 of 47 faults in par | Seeds 500 to 515, at 730de3b: **4 of 16 stable,** 4 not, and 8 stopped by hand while they fell behind; 9 of 17 faults in par. `--commit 05bf26e`, ten worlds: two finished in 18 minutes, and **both collapsed.** In one, six loss notices were late |

At 0323831, `peak` cost a desk 0.47 of a core and 1.96 bytes on the wire for each byte of payload, and a publisher 2.70 bytes. Shortly before, a publisher's
output grew 1.12 times in bytes from 100 desks to 3,000 (`make growth`; plots).

## Keyed state

`peak`'s traffic as changes to 200,000 keys. Simulated at full size, one run each, at 3ff4edb.

```sh
lineside-lab sim workloads/state-all-start.toml
lineside-lab sim workloads/state-one-starts.toml
lineside-lab sim workloads/state-half-start.toml
cargo bench -p lineside --bench publisher -- putting 8    # as root
```

| | Target | Measured |
|---|---|---|
| One desk starts: in step on its 300 topics after | 0.5 s | 0.19 s |
| Every desk starts in one instant: the last is in step after | 3 s | **3.4 s: missed.** The median is 1.9 s |
| Half start: the p99.9 of the other dispatch desks | A tenth more | 1.17 ms, against 1.15 |
| ... and of the other supervisors | A tenth more | **0.85 s, against 1.15 ms: missed** |
| A `put` call at the median, with a new watcher twice a second (real, on a busy machine) | 300 ns | 90 ns, against 80 for `publish` |

In both misses the switches flood groups. At f624a48, before recovery was reworked, those figures were 1.65 s and 1.52 ms. Keeping the state took that real publisher from 0.65 to 0.81 of a core.

## Real processes, against 0323831

Kernel multicast on one 32-core virtual machine, at c8b4d2e, alternately, on seeds 51251 to 51253. Nothing was lost. The worst desk waited for a CPU up to a fifth of the time.

```sh
lineside-lab run workloads/peak.toml --net multicast --rate-div 10 --desk-div 100 --seed 51251
lineside-lab run workloads/peers.toml --net multicast --seed 51251     # likewise tunnel.toml
```

| | Worst desk's p99.9, ms | Freeze, ms | Cores a desk |
|---|---|---|---|
| `peak` at 0323831 | 37, 8.3, 7.8 | 50, 32, 31 | 0.28 to 0.29 |
| `peak` now | 23, 24, 19 | 38, 49, 36 | 0.31 to 0.32: **a tenth more** |
| `peers` (p99 2.1 to 2.2 ms by unicast, 1.9 to 2.0 by multicast) | 3.7, 4.0, 3.3 | 8, 8, 8 | 0.15 |
| `tunnel` | **190,** 10, 43 | 325, 46, 67 | 0.15 |
