# A publisher waits for its own link, and never for a desk

**The problem.** `publish` took everything. A tight loop was accepted at 3.5 to 5 million messages a second while 84,000 to 180,000 were sent, since each round of the thread stored all that waited and sent 64 packets.
On a narrow link the host's own queue dropped most packets, the kernel reported them sent, and `pub` gave 0 ([the bug](bugs/pub-ends-well-on-a-narrow-link.md)). After a pause, a backlog was hurried so that it would not expire unsent, which [swamped desks](bugs/fits-hurry-a-backlog.md).

Real figures below are kernel multicast between namespaces on one busy machine, with the dev profile, one desk, 50 topics and messages of 80 to 400 bytes. Each is one run unless it says otherwise.

## Decisions

**Credit, and only for what waits on this host.** After each batch the protocol says whether it left messages that were due (`is_overrun`). If so they count against 4 MiB, and `publish` waits when that is spent.
A backlog that waits for the throttle or the pacer counts for nothing, since desks have a say in those, and a wait for them would be a wait for desks. This asks one question of the lanes, so it outlives any pacer.
It also makes the thread send before it stores more, with no second mechanism.

- *Not built: to leave messages in the intake until the lanes are idle.* Any `declare` or look at the counters empties the intake, and the caller would wait for 4 MiB at a time.
- *Not built: a condition variable.* A waiting call looks again every 0.5 ms, and Python and Java do the same in their own code, where they can be interrupted. The sending thread then wakes nobody.
- 4 MiB was already the intake's size, and was not tuned. It is 0.42 s on a full link of 100 Mbit/s (measured), and a few milliseconds behind a full thread.

**A datagram that finds no room is tried again** (`transport/egress.rs`). That needs `IP_RECVERR`, or `ENOBUFS` is hidden. Unicast has it only while multicast keeps the queue full, since it also brings peers' ICMP errors.
`ENOBUFS` can be for good, so a wait ends after 50 ms, or 500 if datagrams of ours are queued, and that destination is not waited for again. Batches shrink to 5 ms, so that heartbeats keep their time.

**`max_rate` paces first sendings only** (`publisher/max_rate.rs`), as if the application had kept to it. At first it capped all but heartbeats, as in PGM and NORM, and a tester showed that to break promise 4.
With a feed at 0.83 of it, one desk that lost 40% held `publish` to 0.86 of the feed, and one that was paused for 5 s made the healthy desk `Behind`, and lost 6,518 messages itself (real, quiet cores).
A fixed reserve for answers would also have kept desks out of it, but would idle that share for good. Catch-up already finds a narrow link's room by its leases.

**A full link that goes down still holds its sender back,** for up to a window (`wait_out_blink`). It used to refuse the rest of a file at the speed of memory: after a blink of 1 s, `pub` gave 0 with 0.73 of 3 MB sent.
A link that was not full holds nobody back when it is down, since a feed that fits it can be fetched afterwards.

**The window begins at first sending** (`publisher/window/late_sends.rs`). Each heartbeat notes the oldest unsent message, if that has waited 50 ms. A time for each message would have cost 8 bytes each.
Desks took all that was a window old for settled, which would have let a dropped topic end early and in silence. So heartbeats give `sent_late_by`, which takes no room when it is absent.

**Memory is read again as the window grows** (`publisher/headroom.rs`). A fixed three quarters of the limit came first, and would not have allowed for the application or a second publisher.

**Dropping a publisher still blocks,** since a program that returns from `main` would otherwise lose its last messages. Async code awaits `close_in_background`.

## What each gained

| Change | Before | After |
|---|---|---|
| Credit and retries, tight loop for 22 s at 100 Mbit/s (real) | Up to half lost | 984,035 sent, none lost, link at 100.0 Mbit/s, longest wait 437 ms |
| Credit, tight loop on an unlimited link to a desk with a stock buffer (real) | 84,000 to 180,000 sent a second, in a release build | 4,000,000 sent in 7 s, and none lost. The desk was up to 5.1 s behind |
| No trains until the link has shown itself wide, 100 kB at 100 kbit/s (real) | 23 kB left the host | 74 kB with a window of 1 s |
| The window from first sending, the same (real) | 74 kB | All |
| No train onto a growing queue, the longest wait in a first second at 100 Mbit/s (real, six runs each) | 1.0 to 2.2 s | 0.43 to 0.44 s |
| The window from first sending, fits behind a short queue (simulated, 5 desks, 3 seeds) | Lost messages | None lost |
| Counting drafts as unsent, a pause of a whole window (simulated, 3 desks) | 15 lost | None lost, in 3 seeds |

## Wrong guesses

- **That `IP_RECVERR` shows every drop in the host's queue.** `tbf` cuts up a train of segments, drops those that do not fit, and reports success if one did. It took two rules to keep trains away from it.
  By their source, `fq_codel` and `cake` also drop unsaid. That was not run. Desks repair such losses as any other.
- **That a short queue of finished packets is free.** With 8 in place of 256, heartbeats would count fewer unsent packets as sent. But `a_backlog_that_cannot_be_fetched_takes_none_of_the_pace` then failed, untraced, so it stays.

## What is left

**A full link has no room for catch-up** ([the bug](bugs/a-full-link-starves-catch-up.md)). **One multicast has one pace,** so wide desks still [wait for narrow ones](bugs/a-pause-swamps-a-minority.md) after a pause.
