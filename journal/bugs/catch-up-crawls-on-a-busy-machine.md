# On real processes, a desk on a wide link can catch up far too slowly

Status: fixed

**Found by:** [the audit](../audit-runs.md#with-8-cores-to-itself), with seed 9291083 at 89f028d.

**How it showed.** In `medley`, a rack and a feed came back from cuts of 11 s. For the next 5 s two desks elsewhere got about 450 messages a second of a healthy feed's 6,200.
One had just started, with a rewind of 2 s and no fault. It fell a window behind, and lost messages, with notices. A third of that run was spent waiting for cores.

In `unicast`, with 2% so spent, a new desk with only `peers` took 1.3 s to fetch its first 200 ms of one feed.

Simulated, desks on wide links that were stopped for 5 to 50 ms a few times a second fell to a twentieth of the feed likewise. In 5 of 60 random worlds they lost messages.

**Cause.** A packet that waited for the desk's core passed for one in a queue, and each such wait cut the lease of the whole crowd. Delay that comes and goes at once is tolerated, but had to go between two packets. After a stop it goes over all those that waited.
The library discounts a wait that began with empty sockets, and the simulator none. That the audit's cases had this cause is inferred, and they were not run again.

**Fix.** Packets that are read four times as fast as they were sent count as such a fall (`subscriber/catch_up/congestion.rs`).

**Test.** `desks_that_keep_waiting_for_a_core_catch_up_on_a_wide_link`. None of the 60 worlds now loses.

**Cost.** Such a desk tolerates a queue as long as its own stops, until that overflows.

**Attacked by someone else:** Real processes on busy cores. Desks that were stopped for 5 to 50 ms a few times a second got over a cut of 7 s or a rewind of 5 s within a second (one run). But desks without multicast that must fetch their whole feed still [crawl there, and lose messages](peers-near-the-budget.md).
