# A desk loses its place in `unicast_budget`

Status: fixed

**Found by** an outside test of networks, on real processes, 3 runs of 3 each.

**How it showed.** A desk that was paused for 5 s lost its copies to a later one for good. Desks whose NAT gave them new ports were charged twice, and told `OverBudget` for 3.5 s.

**Cause.** A place was only a position in a list, known by address, and was forgotten after 3.5 s unheard.

**Fix.** A desk's rank is the time since which it has been served. An unheard desk's copies still stop after 3.5 s, but its rank is kept for a window more.
A hello from a new address with a served desk's token marks that address as the desk's next, and the place moves once the address has shown that it receives.

**Tests.** `a_desk_that_is_paused_for_half_a_window_keeps_its_copies_from_a_later_one` and `a_desk_at_a_new_port_takes_over_its_own_place_and_no_other`.

**Cost.** The later desk is served during the pause and then left out again. For 150 ms both are served.
