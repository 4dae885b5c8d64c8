> Partly superseded by [one recovery design](one-recovery.md): leases now set the speed of catch-up, and a debt is urgent by its size alone. The shares of a busy publisher and the naps remain.

# A publisher with no time to spare

**The problem.** The audit's `medley` failed in 8 runs of 12, and in all of 4 more on a quiet machine. Healthy desks were up to 2.5 s late for the busiest feed, and others lost
messages that they had had 2 s to fetch. We had guessed at a convoy that trapped new desks. The counters in the kept records showed three other causes.

All figures are from real processes on one machine.

## It mended the wrong things first

For a second or two at a time that feed's thread was saturated, at only 6,000 packets a second. It then sent hardly any repairs, and gave one packet in sixteen to
catch-up. A hole counted as urgent only for 100 ms, which a late publisher had used up before the desk could ask. So one lost packet queued behind
other desks' rewinds.

Now a small hole is urgent for 500 ms, the smallest goes first, and repairs, replies and urgent holes may have one packet in four
(`publisher/right_of_way.rs`). A backlog still gets one in sixteen, since it would take all that it was offered. With this and the next change, two of three failing seeds passed.

## Catch-up slowed down as it went

A desk asked for no more than would clear its backlog in a second. That is a decay, so a whole window took over 2 s on an idle network, and the next fault
came first. The figure is now a quarter of a second. Simulated, a light desk clears 9 s in 0.9 s, where it took 2.1.

## Most of its time went on waking desks

`perf` put 59% of the thread in the wake-up of receivers. On this test bed the sender pays for that. On a real network each desk does, and it showed: a desk at a tenth of the peak
load used as much CPU as one at full load, because only the full one [napped](batching.md#a-busy-desk-naps).

| Option | |
|---|---|
| Give the test bed's switching CPUs of its own | It would have made the audit easier, and the bus no better. |
| Less parity when saturated | About 13% fewer packets, by arithmetic. Not built. |
| Nap at a lower load, always | Adds up to a quarter of a millisecond where the application has flushed to save less than that. Not built. |
| **Nap from 8,000 datagrams a second, unless a publisher flushes** | Chosen. Heartbeats say whether it does. |

The third seed then passed, as did three more, with no healthy desk over 160 ms late. In `peak.toml` at a tenth of the rate a desk now takes 0.28 of a core and its p50 is 1.17 ms. Before, on
another machine and seed, those were 0.38 and 0.97. The shootout flushes, and in three alternating runs on a quiet machine its desks' CPU and p50 did not move.
