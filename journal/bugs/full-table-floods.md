# A crowd that catches up can make a switch flood, and then its neighbours freeze

Status: open

**How it shows.** Twelve lanes fill a table of 14 groups, and 48 desks of 52 are cut off for a second. The switch floods their shadows down every port. The other four freeze for 0.8 s, and the crowd loses messages, with notices.
With a table of 1,024 nobody freezes or loses any (simulated, ports a quarter full). `doctor` and `top` do not name the cause.

**Cause.** On a bus that is not routed, lanes may take all of `groups`, and shadows need places of their own while any desk of the rack is still on the lanes.

**Tried.** Nothing was built. Keeping lanes to half of `groups` would not do here: twelve publishers each need a lane and a shadow, which is 24 groups.
A cure would send a shadow on its lane's own group when there is no other, but desks tell the two apart by group. With at least two groups for each publisher, shadows have places of their own.

**Test.** `a_crowd_that_fills_its_switchs_table_costs_its_neighbours_nothing` is expected to fail.
