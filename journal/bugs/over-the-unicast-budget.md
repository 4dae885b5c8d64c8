# Desks without multicast lose messages once their copies pass the budget

Status: open

**How it shows.** Some thirty desks with only `peers` follow a feed of 2,200 small messages a second, and nearly half of all deliveries are lost (simulated, with a window of 0.5 s). One that is left out for a window also gets open notices, though its publisher lives. The swarm does not draw such worlds.

**Cause.** By inference, since it was not traced: each datagram is copied as it is, and costs 500 bytes of `unicast_budget` at least, so a light feed is dear. Desks that are left out are told `OverBudget`, and can fetch only a trickle.

**Tried.** Nothing. No budget can serve every crowd, but here the messages alone come to well under half of it, so copies that were packed together might fit. A larger `unicast_budget` should avoid it.

**Test.** `some_thirty_desks_with_no_multicast_lose_nothing_of_a_light_feed` is expected to fail.
