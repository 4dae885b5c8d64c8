# One entry in `peers` hides another publisher's restart

Status: fixed

**Found by** an outside test of networks.

**How it showed.** A desk had multicast, and one distant feed in `peers`. Its multicast failed, and a local feed was restarted. The desk got 0 of 1,200 messages, with no notice, and stayed `Current` (real, 3 runs of 3).

**Cause.** Four decisions asked whether any `peers` were given: whether missing multicast makes `>` behind, whether to search known hosts, whether to follow a sighting, and which ports to sweep for an elder.

**Fix.** Each asks about the publisher or the host. Only a publisher that `peers` leads to is excused from multicast. Sightings in its copies are followed if its multicast has ever come, or if they name a host where the desk has known a publisher.
Following every sighting was rejected: a laptop that may reach only one host would be behind for good.

**Test.** `a_desk_with_another_host_in_its_peers_finds_a_successor_after_its_multicast_fails`.

**Cost.** Such a desk is told `Behind` on `>`, and knocks, as one without `peers` does.
