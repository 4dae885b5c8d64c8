# A desk misses a publisher that the network shuts out, and is called current

Status: partly fixed

**How it showed.** A desk heard one publisher and not another, and was told nothing. The other's `ttl` was too small, or it was missing from `sources`, or it was among the last 8 of 40
`sources` behind a Linux bridge, or a router in sparse mode had yet to admit it because a desk was on its network. At best a gauge showed it.

**Cause.** Heartbeats name the hosts that their publishers hear, but a desk only counted those that it missed, and reminded its switch. In the first three cases nobody named the host at all.

**Fix.** A desk that misses a named host is told `Behind` of `>`, and knocks there, so that it is sent copies. It also knocks at each of its `sources` where it knows no publisher.
A publisher with a `ttl` of 1 that hears a routed one repeats its heartbeats where that listens, and so is named. One that its own `sources` leave out does not open.

**Tests.** On the fake clock, `a_publisher_that_only_other_publishers_hear_is_found_by_unicast` and the two after it. On real sockets, `a_desk_hears_the_last_of_forty_sources_though_a_bridge_keeps_only_32`,
`a_desk_finds_a_publisher_whose_ttl_is_too_small_through_one_that_is_routed` and `a_publisher_that_its_own_sources_leave_out_is_refused`. None of this has been tried on PIM routers.

**Cost.** Each desk knocks once a second at every listed host that has no publisher, and a spare is one. A publisher that keeps a `ttl` of 1 on purpose, on a routed bus, now makes far desks `Behind` of `>`
and sends them copies. It needs a bus of its own.

**Left.** It takes about a second to notice a named host, and a few among forty, and topics pass for current meanwhile. A listed host that nobody names is found in 2 s if its publisher has the first port, and else in up to 30 s, with no
`Behind` until then. Copies are limited by `unicast_budget`. A host that no publisher hears and that the desk does not list is still missed without a word, as when all others have an older `sources`:
`a_publisher_that_nobody_hears_or_lists_is_not_missed_without_a_word` is expected to fail. Such a publisher hears the others, so it could tell them of itself by unicast. That has not been tried.

**Attacked by someone else:** 120 random worlds of starts, closes, crashes and pauses on five hosts. A paused publisher [greyed healthy screens](dead-host-greys-every-screen.md), which is mended, and the knocks could be [aimed at a bystander](search-aimed-at-a-bystander.md).
The roll call goes by hosts, so a publisher that is shut out beside one that is heard on the same host is still missed without a word: `nor_is_one_that_is_shut_out_beside_another_on_its_host` is expected to fail, and no fix was tried.
A desk that finds its publisher by unicast is told `Current` of `>` once, and then `Behind` again until a window after that publisher has gone.
