# What a host may do to a process

**The problem.** Situations from other buses' bug reports were tried on real processes at f6e956b. These are the ones that concern
the process itself, and not its network.

| Situation | What happened | Mend |
|---|---|---|
| `ulimit -f 0` | Every program died of SIGXFSZ on opening, since the page of counters is a file in memory | The limit is read first, and a warning names it. The command catches the signal, so `record` fails as on a full disk |
| A time namespace | `stat` called a hung desk running and a sound one stalled | The reader adds the difference between the two `timens_offsets` |
| A file capability, or a change of user | `stat` left out a process of its own user in silence | It names the process, and says who can read it |
| A Kubernetes service named `lineside` | `LINESIDE_SERVICE_HOST` was an unknown setting, and `LINESIDE_PORT=tcp://…` a bad one | They are passed over |
| `/tmp` mounted `noexec` | Java gave `failed to map segment from shared object` | The error names both cures |
| A jumbo `max_datagram` | A cipher sealed 2²⁸ datagrams of any length, where RFC 9001 gives that for 2 KiB | A datagram counts once for each 2 KiB |

## Choices

- **The clock's offset is taken by the reader.** The writer could subtract its own, but a checkpoint and restore changes it under a running
  process, and the page's layout would need a new number.
- **Which unreadable processes to name.** Every desktop has some of its user's that cannot be traced, such as `ssh-agent`, so naming all would be noise.
  Thread names are readable by anyone, and the library's begin with `lineside-`.
- **Which variables are Kubernetes's.** By shape alone, a mistaken `LINESIDE_PORT=udp://239.1.1.1:4000` would be passed over, and the program would join another bus.
  Kubernetes sets `NAME_SERVICE_HOST` beside the others, so a variable is passed over only if that is there too. Not tried in a cluster: the test has the variables as its documentation gives them.
- **`getrandom` can wait at boot** on kernels before 5.4. That stays: an epoch drawn from an unseeded pool could repeat.

## Closing a Python worker's publishers

A worker of `multiprocessing` runs its finalizers, then waits for its threads, then flushes its output, and calls `os._exit`. Threads may publish after the finalizers.

| Option | Result |
|---|---|
| A thread that waits for all others, and then closes (f6e956b) | A program that waits until it is alone waits for that thread too, for ever |
| Close nothing in workers | Breaks the README's word, and loses the messages of programs that follow it |
| Wrap `threading._shutdown` | Misses a thread that imports the library while that is already running |
| **Wrap `multiprocessing.util._flush_std_streams`** | All ten tests of `test_interruptions.py` pass on Python 3.11.7, 3.12.1 and 3.13.0, and 30 lines go |

The name is private to Python. If a release drops it, the import fails at once and the tests say so.
