# A desk that is offered more than it can read delivers a fraction of that

Status: partly fixed. [The collapse under load](../collapse-under-load.md) changes when a desk leaves its lanes, and has later figures.

**Found by:** an outside test of load, on real processes.

**How it showed.** One desk with a core of its own and a stock socket buffer was offered 800,000 messages a second for 6 s. It could take about 450,000. It delivered 137,000, and lost 1.3 million with notices.
Desks that got 60,000 messages in one tick each second were up to 718 ms late, and 128 with a large buffer.

**Cause.** The socket dropped four packets in five, in runs all over the feed.

- What the desk did read waited behind those holes, and the kernel's work for the rest came out of the same core.
- There were 100,000 holes, and a fetch names under 200. With a fetch each step, the desk was half idle even once the feed had stopped.
- A gap counts as two lost packets at most, so the speed hardly followed what the desk could read. After a tick it began at a tenth.

**Fix.** `subscriber/path/swamp.rs` counts what the desk reads and what its own socket drops. After 250 ms of heavy overflow with a large debt, the desk leaves its lanes, and fetches in order at the speed at which it reads.
After a shorter overflow it catches up at the speed at which it has just read. For 2 s after any overflow, a fetch that could not name every hole is followed at once by another. A process that was stopped does not leave its lanes.

| Messages a second, while 800,000 are offered (real, each figure one run, on a noisy machine) | |
|---|---|
| Before | 137,000 |
| Off the lanes | 371,000 |
| And back on them if fetching brought less than they had | 84,000 to 372,000 in seven runs |
| And only if its socket is not overflowing, with the speed eased towards what it reads | 395,000, 435,000, 548,000 |

The last three lost nothing. In turn with the old build, the final one delivered 314,000, 418,000 and 513,000 and lost nothing. The old delivered 133,000 to 142,000, and lost 1.0 to 1.3 million.
That machine's ceiling varied too much to say whether this is nine tenths of it. Simulated, a desk that can take 106,000 and is offered 200,000 delivered 71,000, and now over 96,000.

**Wrong guess.** That reading less off the lanes meant a narrow path. The desk was fetching at twice what it could read, and the drops took its core again.
A draft also forgot that desks which fetch together divide their speeds. Four simulated ones then took 4.1 s to get over a second of overload, and now 1.6.

**Tests.** All three of `lab/lineside-sim/tests/swamped.rs` fail without it.

**Still open.** Ticks that take a core 130 ms to read still freeze desks. In nine real runs each, in turn, the worst wait was 347 to 877 ms (median 486), and 406 to 708 before (median 577).
`ticks_that_overflow_a_stock_buffer_freeze_no_desk` is expected to fail. The simulator does not charge for drops, so it shows less of the collapse than a kernel does.

**It also still collapses if its publishers' cores are full,** since they then answer few fetches. In five such real runs it delivered 46,000 to 173,000 a second, and lost 0.7 to 2.5 million.
The old build delivered 101,000 and 118,000 beside them, and lost 1.4 and 1.7 million. So this case may have got worse, though only the old build had link-time optimisation. It has no test.

**Stalled applications.** Three desks at 400,000 a second that stall for 8 s lost nothing, in two runs before and two after. Taking the backlog fills their cores, and one run before was then 2 s behind its lanes.
At 420,000 a draft lost 314,135 while its publishers' cores were full, and the old build none. That is why a desk goes back to its lanes if fetching brings less. Ten desks on fresh memory have not been run again.

**Cost.** A swamped desk's publishers send it by unicast or on shadows all that it can take. Its quiet topics wait with the rest.
