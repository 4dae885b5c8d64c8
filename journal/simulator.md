# A simulator that holds every desk

**The problem.** At the peak, 1,080 subscribers read over 200 million packets and take 440 million messages in each
simulated second, all through the real protocol code and the checker. Twenty seconds of that must take under ten minutes
on 32 cores, and give the same report on any number of threads. A heap with an event for each copy of each packet would
be one thread doing four billion pops, so that was never built.

All timings are from one virtual machine of 32 cores that was busy with other work. The same binary, run three times at
once, gave 1,859, 2,053 and 2,190 ns a packet, so differences under 15% mean nothing.

## The design

Between two processes the network has no cycles: host link, uplink, core, uplink, host link. Each is a queue that takes
packets in order of time, so a packet's departure can be computed when it arrives, and no link needs an event. Hosts run
side by side in *rounds*, each as long as no packet could cross between them. Every link and process has a generator of
its own, and what hosts send is sorted by time and host, so it does not matter which thread ran whom. Assertions in
`host.rs` and `link.rs` fail if a packet ever reaches a host's or a queue's past.

A datagram is stored once and its copies are indices, swept between rounds. Reference counts were ruled out on paper:
150 desks on 32 cores would all write one cache line for each packet.

Two choices were measured, on `peak.toml --desk-div 6 --duration 0.3 --threads 6`, three runs each, in turn:

| Rounds | Threads | Wall time, s |
|---|---|---|
| Two zones: desk-only racks take 200 µs at a time | Our own crew | 7.0, 6.7, 4.8 |
| One zone: everyone takes 50 µs | Our own crew | 12.2, 9.5, 9.5 |
| Two zones | rayon's `par_iter_mut` | 17.7, 12.7, 13.7 |

- **Zones.** Desks never send to desks, so racks without a publisher can leapfrog the others and run four times as long
  in each round (`layout.rs`). The simulator asserts that premise. The rival is still there: it is what runs when
  `join_ms` is under eight links' delay.
- **The crew** (`crew.rs`, two `unsafe` lines) gives each thread the same desks every round and spins between rounds.
  rayon's threads sleep, and a desk lands on any core. The rival was a two-line change to `Crew::for_each`, and was not
  committed.

## Where the time goes

The first profile of the full peak showed 1.9 µs for each packet that a desk read, about four times our guess. Little of it
was work. A pointer chase on this machine takes 41 ns in 4 MB and 167 ns in 16 MB, so with a hundred desks to a thread
nearly every first touch of a desk's state is a miss, and a packet met about seven in a row.

| Tried | Result |
|---|---|
| Huge pages | 10% less user time, more system time |
| Keeping packets for parity with stores that bypass the cache | No better: 2,127 against 1,928 ns. Our first suspect, but `peak-clean` keeps no packets and was as slow |
| The round's leader spinning instead of yielding on a crowded machine | No difference in four pairs of runs |
| Fewer misses in a row: names and lane numbers inline, a stream's hot fields in one line, no look-up from topic to stream when they are the same | 1,407 to 877 ns in the four functions that held the misses. Kept (b8dffe6) |

The last is in the protocol, and so applies to real desks too, though they have a cache to themselves.

What failed: we hoped that work stealing would make a crowded machine cost only its share. It does not. A thread that
loses its core in the middle of a desk holds up the round, and with a load average near 60 a full-size run on 8 threads
took two and a half times as long as at 30. Use no more threads than there are idle cores.

## What it does not model

- Timers are exact unless `--timer-tick-us` is given, and waking costs nothing without `--wake-us`. Real runs found a catch-up pacer whose
  burst was shorter than a real thread's sleep, which the simulator could not see. The flag was added for that.
- A publisher's application and its sending thread share one core, and it does not hear its own multicast.
- A socket's buffer counts wire bytes; a kernel counts the memory behind them, and holds fewer. `--kernel-sockets` does as it does.
- A link is at least 1 µs long and a join takes at least one link's delay. A report says when it had to raise either.
- When a fault changes a link's speed, packets already queued leave at the old one.
