# A desk that could have caught up leaves the lanes, and loses messages

Status: fixed

**Found by:** the test suite, after [leases began at an allowance](leases-fill-a-link-between-them.md).

**How it showed.** Simulated: 16 desks with small holds, on ports 0.47 full, were cut off for 0.8 s and lost up to 11,000 messages, in 5 draws of 6.

**Cause.** They left the lanes as soon as they knew their debt, with empty holds. Their leases began at the allowance, so the debt doubled before they brought even the feed.

**Fix.** A desk leaves only when it has used three quarters of its hold.

**Test.** `desks_with_small_holds_and_few_shadows_get_over_a_cut`.

**Cost.** A desk with a large backlog uses most of `held_bytes`.

**Attacked by someone else:** Real processes, once each. Desks with holds of 1 and 2 MiB were cut off for 3 s (`tight-small-holds`, `small-holds-full-ports`), and lost nothing ([runs](../outside-runs.md)).
