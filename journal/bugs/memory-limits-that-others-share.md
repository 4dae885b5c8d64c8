# Memory limits that others share, or that throttle

Status: fixed

| How it showed | Cause |
|---|---|
| Under systemd's `MemoryHigh=` with no swap, the kernel all but stopped a publisher. Desks were 4 to 6 s late, and `publish` gave no error | Only `memory.max` was read, and only anonymous memory was counted against it |
| Six stalled desks under one limit of 200 MiB took 313, and the kernel killed four | Each process took a quarter of the limit, once, and never looked at its use |

## Decisions

**Go by what the kernel charges and enforces** (`sys/memory.rs`). A cgroup's limit is the lower of `memory.max` and `memory.high`. Its use is all that it is charged with, less the cached files and kernel caches that can be dropped.
So tmpfs files, socket buffers and page tables count. The host's RAM is held against `MemAvailable` and free swap, and no longer against this process alone. A host that never overcommits has `CommitLimit` too.
A process that loses /proc by `chroot` keeps the limits that it last read, and adds its own growth.

**A subscriber holds no more than half of what is free** (`subscriber/allowance.rs`), besides its share of a quarter. It reads the limits again each time it has taken a sixteenth of that, and once a second.
One that holds under 512 KiB reads nothing. With *n* desks each ends with 1/(*n* + 2) of what was free, so some is always left.

| Option | Why not |
|---|---|
| Count the cgroup's processes, and divide the quarter | Most of them may not be desks, and the host's RAM has no such list |
| Stop at a margin, as publishers do | The first desk to stall takes everything. Desks that fill together also each take one more step, so the margin would have to grow with their number |
| Hold as much as is free, in place of half | By arithmetic, six desks then leave a fifth of the limit, which their socket buffers can fill afterwards |

**The default socket buffer is at most a sixty-fourth of a shared limit.** A stalled desk stops reading, and its socket then fills with up to twice that, which cgroup v2 charges. Six full default buffers alone were 192 MiB. Nothing changes from a limit of 1 GiB upwards.

**Not verified under a real cgroup.** The tests and runs here use files that imitate one, and compare what the processes took with the limit.

**Left.** A publisher under `memory.high` with swap now fails where it used to swap. Watchers that all begin a large join in the same moment each see the same free memory, so many of them can still overrun a cgroup.
