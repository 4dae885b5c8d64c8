# Real multicast on one machine, and how far it agrees with the simulator

All real figures are from one 32-core virtual machine that was busy with other work.

## The test network

**Namespaces have no names.** `ip netns add` leaves a mount behind that outlives a SIGKILL, and needs real root. Ours are
held by descriptors, and every child gets the parent-death signal, so there is nothing to clean up and the same code runs
in a user namespace. The price is that `ip netns exec` cannot reach them; `nsenter -n -t PID` can. Building 1,040 hosts
takes 4.3 s, and 2,000 loss rules another 0.4 s.

**Linux bridges flood IGMPv3 reports.** The first run with 1,000 desks lost 75 million packets inside the kernel, far more
than the bus had sent. With 540 desks, each desk's port carried about 230,000 frames, of which the 1% loss rule had
dropped some 70: so only 7,000 were UDP. The rest were other hosts' membership reports, which a real switch sends only
towards the querier. One nftables rule now does the same. On one short workload, overflow went from 18 million packets
with 540 desks to 1.7 million with 1,080.

**The kernel cannot do everything in the format.** Without netem there is no delay, reordering, duplication or burst loss;
a report says so, and the fabric covers them. Tests that need one chosen packet lost, repeated or replayed splice the
host's cable through a thread instead (`Network::tap`).

## Simulator against kernel

The `baseline` tag (with the IGMP rule, 0c9fc43), `--rate-div 200 --desk-div 100` (13 or 14 subscribers), one run of each. Every promise was kept in all
ten, and no healthy desk lost anything. Packets, as simulated / real:

| Workload | Data | Probes | NAKs | Repairs | Fetches | Catch-up |
|---|---|---|---|---|---|---|
| `peak-clean` | 291,910 / 289,673 | 892,262 / 883,945 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 |
| `peak` | 291,910 / 289,191 | 892,261 / 881,841 | 5,042 / 5,061 | 4,701 / 4,782 | 0 / 0 | 0 / 0 |
| `shared-loss` | 291,910 / 289,162 | 892,261 / 882,039 | 3,944 / 3,176 | 2,711 / 2,662 | 0 / 0 | 0 / 0 |
| `bad-day` | 581,905 / 577,887 | 1,779,377 / 1,764,690 | 15,435 / 15,246 | 10,398 / 10,492 | **552 / 424** | 6,656 / 6,851 |
| `congested-port` | 509,846 / 505,932 | 1,558,860 / 1,545,232 | **14,771 / 20,929** | 5,797 / 6,238 | **1,755 / 3,443** | **14,665 / 24,109** |

Real NAKs on `shared-loss` are 19% fewer, probably because processes on a busy machine wake at more scattered times, which
helps suppression. The figures in bold differ by more than 20%, and have one cause.

Running each of `congested-port`'s faults alone showed that the hopeless port agreed, and that the difference lay in the
links that are only somewhat too slow. Four guesses were wrong:

| Guess | Test | NAKs |
|---|---|---|
| The result is just sensitive to link speed or seed | Simulated with the speeds moved by 10%, and with two more seeds | 13,877 to 14,787 |
| Leaving a group takes longer on a bridge | Real, with fast leave on the uplinks too | 21,696 |
| The simulator's queue locks large packets out | Simulated with a queue blind to size | 10,508 |
| `tbf` differs from the format's queue | The rack's fault alone: simulated, on the kernel, and on the fabric, whose queues follow the format | 5,471; 12,488; 15,079 |

The last pointed at the processes rather than the network. With a single desk behind the slow uplink, the simulated desk
all but stopped asking once the queue was full: it held nearly all forty publishers to be silent. Simulated publishers
all started in the same nanosecond and beat every 50 ms exactly, so forty heartbeats reached the full queue together, and
the queue dropped them together. Real ones drift apart. With the simulated starts spread over 50 ms (a 1 ms `crash` of
all publishers with `stagger_s = 0.05`), the difference goes:

| Simulated with spread starts / real | NAKs | Fetches | Catch-up |
|---|---|---|---|
| `congested-port` | 21,464 / 20,929 | 3,358 / 3,443 | 24,484 / 24,109 |
| `bad-day` | 15,349 / 15,246 | 405 / 424 | 6,498 / 6,851 |

So the baseline's simulated results flatter a congested port, and heartbeats should not keep step.

**Times do not agree, and cannot here.** On `peak` the simulator gave p50 0.62 ms and p99.9 2.7 ms; the kernel gave 0.85 and
11.1 ms. With no loss at all the real p99.9 was 11.8 ms, so that tail is the machine's scheduling and not repair. A real
desk also used 0.12 of a core against 0.044: at this rate most packets wake a sleeping process, and the kernel's switching
is charged to whichever process it interrupts.

## Many desks and little traffic

At `--rate-div 200 --desk-div 20`, three runs of 9b769de had a worse tail than the baseline's (64 to 136 ms against 13). That load
is not light: it is 94 processes woken for nearly every packet, three quarters of them probes, and takes over eight cores. Run in turn on
ten cores of a shared Xeon, at 4ca7bca and at the `baseline` tag:

| | Worst desk's p99.9, ms | Freeze, ms |
|---|---|---|
| 4ca7bca | 4.1, 15.2, 13.6, 14.0; on eight cores 16.1 | 119, 163, 196, 317; 240 |
| `baseline` | 8.6, 51.4, 35.3, 48.2; on eight cores 15.0 | 101, 133, 120, 111; 144 |

Two runs just before those, of nearly the same code, gave 19 and 29 ms, and the timeline of the second shows what an episode is. Desks waited for a CPU
up to 70% of the time. Their round trips grew, so they repeated hellos and reported four times as often, which doubled the control traffic, and
publishers took them for distant and began parity. It took ten seconds to fade. Control is under a tenth of the packets that arrive, so we take it for a symptom of
a full machine more than a cause. That does not prove that the three earlier runs had the same cause.

The freeze is still worse than the baseline's. The slowest moments are the first, when a new publisher is taken to be busy, finds that it is not, and
desks send six to ten times their usual NAKs.

## The soak

| Version, seed | Promises | Memory |
|---|---|---|
| 6dac466 (classical), 1 | 64 early notices at one desk after a 14 s cut, which matches the fault that 5360efe fixed. One desk lost 3,868 healthy pairs; runs with 1,000 desks were swamping the machine meanwhile. | Two desks called growing |
| db41f6c, 2 | Kept | One desk called growing |
| a44cc2e, 1 | Kept | Two processes called growing |
| 9b769de, 1 | Kept | Three processes called growing |
| 5d5d16d, 1 | Kept | The same: one publisher and two desks |
| 8e73cc7, 1 | Kept | Flat |
| 15796b4, 1 | Kept | Flat |

The first rule compared peaks of resident memory, and took a backlog that first came late in the run for a leak. The second
(from a44cc2e) lets resident memory follow the bus's own high-water mark, and demands instead that the least the bus
holds stays within 10% and 64 KiB. We left that rule alone, and found two causes, neither a leak without bound:

- **A desk's inbox only ever grew,** with each new record for a burst, up to 1 MiB. It now gives back what it has not needed for a second
  or so, and so do the hold's spare buffers. Between faults, desks held 1,099 to 1,730 KiB before and 1,039 to 1,048 after.
- **A publisher's window grew in steps of 256 KiB,** a quarter of all that it held, so a feed 7% busier looked 25% larger. A window
  of under 8 MiB now grows by 16 KiB. The audit then caught a full window 2 bytes over its cap, an old slip that large steps had hidden.

The soak's hot topics move between publishers, so with another seed a window could rightly grow by more than the rule allows.
Resident memory also rises by 796 KiB every ten minutes in every worker, which is exactly the lab's own timeline.

The first soak also found a fault in the lab: a desk that was paused until it was killed left only its first record.

## A join can block

`every_promise_is_kept_under_every_fault` failed once, at ddd8bc9. A healthy desk was over a second late just after it
changed its topics, and lost 23 messages of a publisher that crashed in that second. Another run was removing a thousand
namespaces at the time. Joining a group takes a lock that all network configuration shares, and `poll` made its joins
itself. With 700 interfaces being made and removed in another namespace, one join took 268 ms.

Joins now happen on a thread of their own (`transport/joiner.rs`), and `poll` goes on fetching what the new groups would have
brought. The test was left as it was. The cause is inferred from the timing: the failure itself was not reproduced.
