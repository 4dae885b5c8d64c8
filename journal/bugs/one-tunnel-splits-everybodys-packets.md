# One desk behind a tunnel had long packets split for everybody

Status: fixed

**How it showed.** On the fake clock, when that desk's copies would have passed `unicast_budget`. Nobody lost a message by it.

**Cause.** The only other way to serve it was to split the multicast.

**Fix.** That now takes two such desks. One alone leaves the lanes' groups and fetches its messages, in fragments, like any desk whose port loses packets: under its lease and its ration, and outside the budget.
The multicast is still split for one desk if its traffic fills a link that healthy desks share, since they would otherwise lose messages.

**Test.** `nor_does_it_when_its_copies_would_exceed_the_budget`, in `scenarios/unicast.rs`, which now also demands that nothing is lost.

**A second way.** Behind a jittery router, the holes that the desk had before its tunnel was found passed for a neighbour's distress, and the multicast was split for good (real, and in 3 simulated draws of 60).
Such a desk's holes now count as a backlog, which has no right of way: `one_desk_behind_a_tunnel_that_reorders_does_not_have_the_multicast_split`.

**Cost.** That desk's messages wait for a heartbeat, up to 50 ms.

**Attacked by someone else:** Real processes, one run with a budget too small for the desk's copies and a cut of 3 s. Nothing was lost, and the desk was not told that the multicast had been split.
