# Timing the interfaces

Durable desks, members and requests had not been timed since many fixes to them, and durable desks never with a backlog. So each interface was timed once, at two sizes that nothing had been tuned to.

All figures are real, with offloads off, on six cores of a virtual machine whose other cores were busy. **Each is one run of 3 s, and like runs differ by about 15%.** Every byte was checked. 51845137 and the new code ran in turn.

```sh
sudo bench/interfaces/run --sizes 100 20000 --keys no       # and again with --tree, for 51845137
sudo bench/interfaces/run --sizes 100 20000 --keys yes --interfaces rust backlog
```

## Before mending

Each cell is a whole process's CPU for a message, at 51845137 and then after [the work on the desk's path](the-desks-in-order-path.md). That was before desks [spread their groups over several sockets](a-stall-costs-its-length.md).
The load is 200,000 messages a second or 105 MB/s, and a tenth of that for requests.

| µs | 100 B, publishing | 100 B, subscribing | 20,000 B, publishing | 20,000 B, subscribing |
|---|---|---|---|---|
| Rust | 1.71, 1.73 | 0.90, 0.89 | 94, 92 | 50, 50 |
| C | 1.77, 1.72 | 0.93, 0.90 | 97, 86 | 51, 45 |
| Python | 2.12, 1.83 | 1.76, 1.62 | 103, 92 | 69, 58 |
| Java | 1.85, 1.51 | 1.44, 1.14 | 108, 98 | 75, 69 |
| Keyed state | 1.85, 1.49 | 1.03, 0.87 | 104, 93 | 60, 51 |
| A feed's two members, in one process | 3.23, 3.01 | 1.17, 1.09 | 196, 172 | 87, 67 |
| 300 topics and patterns | 1.96, 1.76 | 1.15, 0.85 | 105, 102 | 56, 50 |
| The same with a history and a durable desk | 2.12, 2.20 | **1.43, 1.44** | 121, 123 | 57, 58 |
| That desk reading a backlog, flat out | 3.02, 0.66 | **3.45, 4.73** | | |
| Requests: the server, and the caller | 17.3, 15.6 | 17.5, 15.5 | 269, 247 | 251, 235 |
| `pub` into `sub --raw` | 2.26, 2.12 | 1.15, 1.06 | 133, 119 | 75, 68 |
| `record` | | 1.28, 1.08 | | 87, 80 |
| `replay --onto` | **3.48, 3.15** | | 111, 113 | |
| Rust, with a key | 1.62, 1.40 | 0.87, 0.71 | 95, 89 | 50, 46 |
| A backlog, with a key | 3.09, 0.38 | 3.77, 2.73 | 44, 44 | 47, 48 |

With two LANs (`lineside-lab run workloads/two-lans/desk-loss.toml --pin-desks`, seven cores, one run each), a desk took 0.49 of a core both at 51845137 and with all changes, several sockets included. Its p99.9 was 30 and 12 ms, and nothing was lost.

**No fix has slowed an interface by more than the noise.** The backlog's reader varies most: it was 1.4 times 51845137's in one pair, and 0.7 times in the other. At these rates about 0.6 µs of a subscriber's figure is the kernel's and its wake-ups, which hides small changes.

One topic is the easy case, so a scratch copy of the load repeated some rows with 300 uneven topics, a pattern for each, 100 B and 1% loss:

| µs, at 51845137 and after the mending below | Publishing | Subscribing |
|---|---|---|
| Rust | 2.02, 2.04 | 1.08, 1.08 |
| Two members | 3.61, 3.44 | 1.55, 1.39 |
| Keyed state, with up to 30,000 keys | 2.75, 2.79 | **2.30, 2.31** |
| `sub --raw` | | 1.20, 1.20 |
| `record`, and `replay --onto` | 4.02, 4.48 | 1.70, 1.57 |

## What was mended

| Change | Its own gain |
|---|---|
| [A tree of patterns for a history's topics](bugs/durable-desk-of-many-patterns-reads-slowly.md) | A backlog is read at 1,540,000 messages a second and 0.83 µs each, against 220,000 to 390,000 and 2.7 to 4.7 µs. That run had the next change too, but matching was over half of the old profile |
| A live message that need not wait is copied once, and the clock is read once for it | A durable desk's extra over a plain one fell from 0.58 to 0.28 µs, in turn |

A live message used to be packed into a parcel, routed, unpacked, and packed again. Now `Track::is_flowing` says when routing would do nothing but pass it on, and it is then passed as it is.
With that path and without it, the histories' simulator gave the same 91,888 lines of events for 24 seeds of its plain and wider worlds. The lines were sorted first, since seeds run in parallel.

## What is left

- **`replay --onto`** costs twice a Rust publisher. About a third of all samples in a profile of `record` and `replay` were the parsing of JSON.
- **Keyed state with many keys** costs a watcher twice a plain desk. The largest part, 0.37 µs at each end, is the lookup of the key, which probably misses the cache at each of its steps.
- **Python** costs 0.7 µs more than Rust. Three fifths of its user time is the interpreter's, running the load's own loop.
- **A request** costs 15 µs at each end. The user-space profile is flat, and is under a third of that.
