# Small holes that were no longer fresh waited until they expired

**Status:** fixed. It was in no release.

**Found by:** `two_hundred_desks_lose_nothing_though_their_thin_publishers_are_behind_a_policer`, which passed its ceiling on savable losses.

**How it showed.** Over seeds 1 to 33 of `workloads/hard/policed-thin-publishers.toml`, simulated:

| | Seeds that lost messages | Of those, with a loss that could have been saved |
|---|---|---|
| 8dc3eda5 | 9 | 3 |
| With fresh holes first, and the other changes to catch-up | 14 | 7 |
| ... but with no share of repair given up for a backlog | 14 | 8 |
| ... but without fresh holes first | 13 | 1 |
| **With the fix** | **6** | **1** |

**Cause.** Small and large debts take turns. A small hole that was older than a quarter of the window came last in the turns of the small ones, and also in those of the large ones.

**Fix.** It takes part in the turns of the large debts, in which the oldest goes first (`publisher/catch_up/sweep.rs`).

**Test.** The one above, unchanged.

**Cost.** Large debts share their turns with such holes.
