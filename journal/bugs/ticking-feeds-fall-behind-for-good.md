# Feeds that tick together leave healthy desks behind for good

Status: partly fixed

**How it showed.** Simulated: feeds send each 100 ms of messages in 5 ms, to ports with 128 KiB of buffer that are idle nine tenths of the time. Healthy desks lost 22,000 to 49,000 messages in 4 s.

**Cause.** Each tick overflowed the ports. Desks took that for congestion and cut their leases to nothing, so they could not use the time between ticks. Longer blocks did not help, since the packets were full already.

**Fix.** While blocks are long, a publisher spreads each burst out (`publisher/live/pacer.rs`). When block time rises, the leases of desks that were never away look for room afresh.

**Test.** `ticks_that_overflow_shallow_queues_lose_nobody_anything`.

**Left.** The first ticks still overflow, and so does a later try of quicker lanes. Nothing is lost, but desks freeze for 250 to 450 ms (`a_new_load_on_narrow_ports_freezes_nobody` shows the same).
Starting every new load on long blocks was tried. It slowed every bus for 1.6 s, broke five tests of latency, and was dropped.

**Cost.** On such a network a message waits up to about 70 ms for its turn.

**Attacked by someone else:** 19 fresh draws, half with other ticks, rates, audiences and buffers, lost nothing (simulated). Eight were `LATE`, with freezes of up to 377 ms, as is known.
