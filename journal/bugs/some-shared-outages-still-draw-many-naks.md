# Some shared outages still draw many NAKs

Status: open

**How it shows.** Simulated: in 1 of 10 fresh draws of `workloads/strained/ticking-outages.toml`, with 400 desks, a shared loss draws 9.6 NAKs on average. [The mend's test](a-shared-outage-draws-naks-from-everyone.md) allows 5.
Nothing is lost, and nobody freezes.

**Cause.** Not traced. No fix has been tried.

**Test.** `so_it_does_in_an_unlucky_draw`, in the simulator's `strained.rs`, is expected to fail.
