# Keeping `publish` away from the repair thread

**Problem.** A `publish` call should take 200 ns at the median and 20 µs at p99.9, whatever the receivers do. The first version
called the protocol under a mutex, which the background thread also took, once for each datagram that it built or read. We
expected a lock held for a microsecond to be harmless. It was not: a caller that loses the race sleeps, and waking it takes tens
of microseconds; and even a caller that wins must fetch the protocol's state from the other core's cache.

**Options.**

1. *One mutex* (commit 6ab2dc6).
2. *An intake* (7b474fe, which removed the first). `publish` numbers the message and copies it to a tray, under a lock that the
   other thread holds only to swap trays. The price is a second copy, and knowing beforehand that the window will accept the
   message: the protocol says how much is sure to fit, and beyond that `publish` takes the slow way and gets the exact answer.

**Figures.** `cargo bench -p lineside --bench publisher -- SCENARIO 12`: 185,000 msg/s to three desks, classical repair. One
machine, very busy with other work (load average about 200), one run each, the two versions in turn. Nanoseconds, including
two readings of the clock:

| Scenario | Mutex p50 | p99 | p99.9 | Intake p50 | p99 | p99.9 |
|---|---|---|---|---|---|---|
| The background thread sends | 411 | 33,791 | 249,855 | 91 | 487 | 1,623 |
| The application flushes | 198 | 6,815 | 70,655 | 93 | 435 | 871 |
| A desk pauses, another loses 20% | 433 | 24,831 | 62,463 | 113 | 469 | 1,047 |

The intake's single worst call in the first row took 495 ms, against 10 ms for the mutex. On that machine we could not tell a
descheduled caller from a descheduled holder of the lock. [The first measurements](first-measurements.md) have figures from a quieter one.

**Choice.** The intake. It also moves the window's page faults, and the packing of packets, off the caller's thread.

**The tray's cache lines.** On a quiet AMD machine the median call was still 220 ns, but only 90 if the application flushed. The difference is that the
background thread had read the tray last, so each call waited to take its memory back. Asking the processor for the next few lines at the end
of each call (c17b341) made it 80 ns.

**Who wakes whom.** Waking a thread costs the waker several microseconds, so under load `publish` never does it: while messages
keep coming, the background thread sleeps 100 to 200 µs at a time of its own accord. Only the first message after a lull sets a
timer. An application that flushes does its own sending, and the thread then leaves its messages alone for a millisecond.

**What is left.** The intake's lock is still a lock. If the background thread is descheduled in the few dozen nanoseconds for
which it holds it, the caller waits. A lock-free ring would close that gap, but not for several publishing threads.
