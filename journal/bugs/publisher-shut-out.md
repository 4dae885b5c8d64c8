# A desk misses a publisher that the network shuts out, and is called current

Status: fixed

**How it showed.** A desk heard one publisher and not another, and was told nothing. The other's `ttl` was too small, or it was missing from `sources`, or it was among the last 8 of 40
`sources` behind a Linux bridge, or a router in sparse mode had yet to admit it because a desk was on its network. At best a gauge showed it.

**Cause.** Heartbeats name the hosts that their publishers hear, but a desk only counted those that it missed, and reminded its switch. In the first three cases nobody named the host at all.

**Fix.** Heartbeats now name lives, each with its address, so one that is heard does not hide another on its host. A publisher that nobody names greets those that it hears by unicast, and they ask it for signs of life and name it.
A desk that misses a named life is told `Behind` of `>`, and knocks there, so that it is sent copies. It also knocks at each of its `sources` where it knows no publisher.
A publisher with a `ttl` of 1 that hears a routed one repeats its heartbeats where that listens, and so is named. One that its own `sources` leave out does not open.

**Tests.** On the fake clock, `a_publisher_that_only_other_publishers_hear_is_found_by_unicast` and the four after it. On real sockets, `a_desk_hears_the_last_of_forty_sources_though_a_bridge_keeps_only_32`,
`a_desk_finds_a_publisher_whose_ttl_is_too_small_through_one_that_is_routed` and `a_publisher_that_its_own_sources_leave_out_is_refused`. None of this has been tried on PIM routers.

**Cost.** Each desk knocks once a second at every listed host that has no publisher, and a spare is one. A publisher that keeps a `ttl` of 1 on purpose, on a routed bus, now makes far desks `Behind` of `>`
and sends them copies. It needs a bus of its own.

A publisher that nobody hears is sent ten hellos a second by each of the others.

**Limits.** It took up to a second to notice, which was [mended later](current-while-a-newborn-is-shut-out.md). Copies are limited by `unicast_budget`.
A publisher that neither hears another nor is heard by one, and that the desk does not list, cannot be known of: no datagram passes between it and the rest of the bus. Nor can it tell its application, for it gets the same datagrams as the first process of a new bus. Its gauge `subscribers` is 0.
A host that is in neither the desk's `sources` nor any other publisher's stays shut out without a word, for that is what the list is for.
