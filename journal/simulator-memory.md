# One copy of what a thousand desks keep

**The problem.** Desks hold live data back while they catch up, up to 128 MiB each, and the simulator stored every copy. `all-pause`,
`core-blink` and 7 of 16 large worlds were stopped at 28 GiB. The cure had to leave the bus's behaviour and its accounts alone, and
must not hide a damaged payload from the checker.

| Option | Why not |
|---|---|
| Store a payload as its recipe | It saves little on small messages, and a piece of a large one does not carry its recipe |
| Runs point into counted datagrams | An entry for each record at each desk: some 500 million in full holds. And a real hold would pin whole packets |
| Share runs that are identical | Runs begin at each desk's own gaps, so few are |
| **A seam, `Spill`, that the simulator fills with pages of 64 messages** | Chosen. A desk keeps an entry for each page, and a record is shared only after comparing every byte |

None of the first three was built. The library's part is two traits and one call, `Subscriber::spill_beyond`, which only the simulator makes so far.
`the_report_is_the_same_whether_or_not_desks_share_what_they_keep` compares whole reports with and without it.

**The wrong guess.** With holds shared, `all-pause` still took 23 GiB, and we blamed the bookkeeping of millions of small runs. A walk
of the heap found only 3 million runs, and about 8 GiB in large blocks: the rings of recent packets, which under heavy loss all grow to 8 MiB. They spill too now.

| Simulated, at full size, with the recovery of b609291 | Before | After |
|---|---|---|
| `sim workloads/rough/all-pause.toml` | Over 29 GiB | 15.7 GiB by 8.3 s, just after its feeds stopped |
| `sim workloads/rough/core-blink.toml` | Over 29 GiB | 10.9 GiB by 4.1 s, when it had recovered |
| `swarm --large --replay 82262519000010` | 28 GiB by 0.7 s | 9.7 GiB by 1.1 s |
| `swarm --large --replay 82262519000008` | 28 GiB by 1.7 s | 6.5 GiB by 2.0 s |

All four were stopped there by hand. What is not shared: publishers' windows (0.77 GB for each second of the peak, up to ten), messages being
assembled, and events that wait for a slow application. The shared pages can grow to somewhat more than the windows.

## Speed

The profile is still [a row of cache misses](simulator.md#where-the-time-goes) in the subscriber, with no one cheap cure. The pairs below ran at the
same time on a crowded machine, on one thread each, and gave the same reports.

| `sim workloads/peak.toml --desk-div 4` | User and system time, s | With huge pages | With mimalloc |
|---|---|---|---|
| `--duration 0.6` | 136 + 3 | 105 + 22 | 99 + 26 |
| `--duration 2` | 369 + 8 | 308 + 11 | |

So `make sim` and batches of large worlds ask glibc for huge pages. mimalloc gained little more, and would have changed the lab's real processes too.
