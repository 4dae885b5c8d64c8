# With many `peers`, a desk that polls seldom finds a publisher too late

Status: fixed

**Found by:** a tester of [another fix](get-misses-a-peer-whose-knocks-never-left.md), which caused it, on real processes.

**How it showed.** No multicast, 72 peers with all but the last down, and a poll a second. `NewEpoch` came after 11 s, and 40 messages expired. Before that fix it came after 4 s.

**Cause.** First knocks went 128 to a review, so to a poll, in order of address: eight hosts a second.

**Fix.** They go by port, so each host's first port goes first. A port that has waited a second also gets the knock that it would get later on, the likely ones first. That is sent last and does not count as a try, since it may not fit in the socket.
The tester's case now has `NewEpoch` after 4 s, and no loss (real).
A first version let the likely ports take their turns again ahead of the rest. That made the round longer, and was taken back.

**Test.** `a_desk_that_polls_seldom_finds_the_last_of_many_peers_in_time`, `a_desk_that_polls_seldom_finds_a_publisher_at_the_last_port_of_the_last_of_many_peers`, `rare_reviews_reach_the_first_ports_…`.

**Cost.** Up to one more knock a second at each port, as such a desk starts. If those do not fit, later ports of the first hosts are reached later than they were.

**Then.** A stock buffer took only some 256 knocks at dead hosts in a poll, so with 72 peers the last port waited for the ninth. What does not fit now leaves by a second socket on the same port, which receives nothing and so loses no answer.
Every port has a knock by the second poll: `rare_reviews_reach_every_port_of_many_hosts_if_all_knocks_leave`, and on real sockets `knocks_at_peers_that_are_down_do_not_crowd_out_the_knock_at_the_last_peer`. That costs a socket and a look at the ARP table for each 64 such knocks.
