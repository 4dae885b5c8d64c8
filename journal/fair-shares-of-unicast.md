# A short unicast budget is shared between hosts

**The problem.** Desks were served in the order of their asking, so one host with ten desks spent nine tenths of `unicast_budget` and kept out another host's only desk.
`many_desks_of_one_host_leave_room_in_the_budget_for_another_host` showed it. No rule can both keep every first comer's copies and leave room.

| Option | Result |
|---|---|
| Keep 8% that the greediest host cannot take (before) | A desk that needs over 8% is kept out, and two addresses take everything |
| Cap each host's share | A lone NAT with many desks is refused while the budget lies idle. Not built |
| Pure max-min shares | Between hosts of one desk each, a desk that is 1% cheaper would evict another, and prices vary by more than that. Not built |
| Max-min shares, where a desk that seniority would serve counts half of its own price (chosen) | The test passes. Between hosts of one desk each, a newcomer evicts only a desk that costs over twice as much |

Seniority is worked out afresh at each review, and is not simply "was served at the last". A new desk has joined no lanes yet, so it is admitted almost free, and would otherwise count as established when its real price shows.

**The cost.** A desk that has copies can lose them to a later one. Someone with many addresses gets many shares, and can now evict first comers, where before they could only keep later ones out. Only a key or a firewall stops that.
