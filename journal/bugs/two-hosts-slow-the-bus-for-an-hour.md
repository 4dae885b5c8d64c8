# Two hosts that have gone keep the whole bus slow for an hour

Status: fixed

**Found by** reading, and then shown on the fake clock.

**Cause.** Each try of quick lanes that fails doubles the hold of the cheapest price, up to 64 minutes. The hold ran on when the hosts that asked for it had gone.

**Fix.** The hold is a lease of two minutes, which any report from one of those hosts renews.

**Option rejected.** A lower cap on the hold would overflow the link of a site that stays, every few minutes.

**Tests.** `two_hosts_that_report_at_each_try_slow_the_rest_for_minutes_at_most` and `hosts_that_stay_keep_the_whole_of_a_long_hold_and_others_do_not_keep_it_for_them`.

**Cost.** A narrow site whose desks are all away for two minutes meets quick lanes again when they return. Hosts that stay keep the price, as they could by reporting a full link: nothing tells a false report from a true one.

**Hosts that stay** have an expected failure, `two_hosts_that_keep_reporting_a_full_link_delay_no_other_desk`. A trial counted no vote while most desks were content. That passed it, and failed `two_congested_desks_make_lanes_cheapest_and_one_does_not`,
which is what saves a small site behind a narrow link. A cure would have to give such a site full packets on groups of its own.
