# Some shared outages still draw many NAKs

Status: fixed

**How it showed.** Simulated: in 1 of 10 fresh draws of `workloads/strained/ticking-outages.toml`, with 400 desks, a shared loss drew 9.6 NAKs on average. With outages of 1.5 ms it drew 8 to 19. At full size, with ticking feeds, one in a hundred drew over 210.

**Cause.** A short outage takes one or two packets from a thin lane, and their parity. That looks like chance, for which the backoff adapts: to nothing, since most losses are a desk's own. So every listener asked within half a millisecond.
The rush raised the backoff, but it had fallen again before the next outage.

**Fix.** Among more than 16 listeners the backoff is never less than a quarter of its full length, and is all of it once blocks are 4 ms (`subscriber/live/backoff.rs`).

**Tests.** `so_does_a_short_one_where_most_losses_are_not_shared`, whose three draws now have 2.3 to 2.9 NAKs for a shared loss, and `so_it_does_in_an_unlucky_draw`, in the simulator's `strained.rs`.

**Cost.** A packet that parity has not mended waits up to 3 ms longer among 400 listeners, and 12 ms on long blocks. In those draws p99 and p99.9 did not change.

**Attacked by someone else:** Real processes, with 96 desks. An outage drew 20.8, 9.9 and 8.9 NAKs in three runs, where 10 are allowed. `naks-shared` passed ([runs](../outside-runs.md)).
