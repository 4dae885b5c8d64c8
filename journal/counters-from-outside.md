# Reading the counters of a process that hangs

**Problem.** Counters are wanted most when their process is stuck. A subscriber works only while it is polled, so it can answer
no socket. The counters have to be in memory that another process can map.

**Options.** Only the second was built.

| | A file in `/dev/shm`, as Aeron has | **A nameless file, found through `/proc/PID/fd`** |
|---|---|---|
| After a crash | stays, with the last values; someone must clear it away | goes with the process |
| Who can read it | whoever the permissions allow | the same user, or root |
| Settings | a directory, which containers must share | none |
| Can its owner crash the reader? | yes, by truncating it | no: it is sealed |
| Finding them | list one directory | list every open file on the host |

Processes are killed all day, in tests and in life, and a library that leaves litter needs a janitor. The price is no
counters after a crash, and an exporter that runs as root. The search was the worry: with 1,000 subscribers on one overloaded
machine, `lineside stat` took 0.17 s of processor (1.5 s on the clock), and with `--prometheus` 0.26 s (0.6 s). With a handful, 12 ms.

The hot path keeps its plain integers, which are copied to the page every 100 ms. So a hung process's figures may be
that much short. There is no lock or sequence number around the copy, because a process can stop in the middle of one,
and a reader would then wait for ever.

## Overflow, apart from network loss

The plan was to export the kernel's count of drops at the socket. But that count includes what the socket filter turns
away, which is all the traffic of every other subscriber on the host. In `tests/operators/stat.rs` an idle desk beside a
busy one gains over a hundred "drops" in a second or two, having lost nothing.

| Way | Trouble |
|---|---|
| The socket's count | blames a healthy desk for its neighbour |
| The host's `RcvbufErrors` | is only overflow, but cannot say whose |
| **The socket's count, only while its buffer is about full** | too high for a desk that overflows while a neighbour is busy |

The last is never raised by a neighbour alone, which is what an alarm needs. It costs one system call for each read that
comes back full, and two a second. A buffer too small for one whole batch (under about 75 KiB) never gives a full read, and
is always thought nearly full, so there the figure is again the socket's count.
