# A crowd that catches up can make a switch flood, and then its neighbours freeze

Status: partly fixed

**How it shows.** Twelve lanes fill a table of 14 groups, and 48 desks of 52 are cut off for a second. The switch floods their shadows down every port. The other four freeze for 0.8 s, and the crowd loses messages, with notices.
With a table of 1,024 nobody freezes or loses any (simulated, ports a quarter full). `doctor` and `top` do not name the cause.

**Cause.** On a bus that is not routed, lanes may take all of `groups`, and shadows need places of their own while any desk of the rack is still on the lanes.

It also happened with groups enough. A publisher of few topics has a share of one group, and no place for its shadow, while larger shares were used in full.

**Fix.** Larger shares now do without a place for each such shadow (`publisher/mapping/group_range.rs`). Simulated, twelve small publishers and a large one in a table of 40 had 12 groups flooded, and now have none.

**Left.** A bus with fewer than two groups for each publisher, as above. Twelve lanes and twelve shadows cannot fit in 14 places. A cure would send a shadow on its lane's own group, but desks tell the two apart by group.

**Tried.** Simulated, in 12 draws. With a copy for each desk in place of such shadows, the four froze for 0.14 s and not 0.65, and the crowd lost a twentieth as much. But behind a narrow uplink, where it had lost nothing, it lost 10,000 messages in every draw.
With shadows as a last resort, after two thirds of the window, that crowd lost nothing, the first still lost in 8 draws, and neighbours behind the uplink froze for up to 0.3 s, where it had been 0.14. Neither was kept.

**Test.** `publishers_of_one_topic_have_entries_for_their_shadows`. `a_crowd_that_fills_its_switchs_table_costs_its_neighbours_nothing` is expected to fail.

**Cost.** The other publishers have up to one lane fewer, between them, for each small one.

**Attacked by someone else:** not yet
