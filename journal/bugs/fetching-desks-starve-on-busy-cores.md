# Desks without multicast that must fetch lose most of their messages on a busy host

Status: open

**Found by:** an attack on [the fix for the budget](peers-near-the-budget.md), on real processes whose cores were full. It is older than that fix.

**How it shows.** Eight desks with `peers`, whose messages need 70% of `unicast_budget`, fell 10 s behind and lost up to 53,000 of 220,000, with notices, in 4 runs of 4. Half of the budget was unused. On copies they lost nothing.
Simulated, if the desks and their publisher keep stopping for 12 to 20 ms, they lose half of their messages. Without those stops they lose none.

**Cause.** From the code, and not traced. Such a desk lives on its lease. Waits for a core pass for a queue and cut it, and what tells them apart is learnt only from lanes, of which it has nothing but heartbeats. The budget leaves it little to gain with between cuts.

**Tried.** Nothing.

**Test.** `so_do_those_that_live_on_their_leases` is expected to fail.
