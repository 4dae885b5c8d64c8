# Feeds that tick together leave healthy desks behind for good

Status: fixed

**How it showed.** Simulated: feeds send each 100 ms of messages in 5 ms, to ports with 128 KiB of buffer that are idle nine tenths of the time. Healthy desks lost 22,000 to 49,000 messages in 4 s.

**Cause.** Each tick overflowed the ports. Desks took that for congestion and cut their leases to nothing, so they could not use the time between ticks. Longer blocks did not help, since the packets were full already.

**Fix.** While blocks are long, a publisher spreads each burst out (`publisher/live/pacer.rs`). When block time rises, the leases of desks that were never away look for room afresh.
At first a burst left at twice the usual rate or more, and the first ticks were not spread at all, so desks still froze for 250 to 450 ms. It now leaves at the least steady speed that sends it within four block times,
and [a new load begins on long blocks](a-new-load-freezes-desks.md). While blocks are above their shortest, one step of overflow counts as strain: it took two in a row, which a tick never gives.

**Tests.** `ticks_that_overflow_shallow_queues_lose_nobody_anything` and `ticks_that_overflow_shallow_queues_freeze_nobody`, in the simulator's `strained.rs`.

**Cost.** On such a network a message waits up to 60 ms for its turn. Each later try of quicker lanes still overflows a tick: nine draws froze for 112 to 157 ms.
