# Small holes that are no longer fresh wait until they expire

**Status:** partly fixed. It was in no release.

**Found by:** `two_hundred_desks_lose_nothing_though_their_thin_publishers_are_behind_a_policer`, which passed its ceiling on savable losses.

**How it showed.** These are counts among seeds 1 to 24, simulated, of `workloads/hard/policed-thin-publishers.toml`, and of `workloads/strained/leaving.toml --held-kib 6144`.

| | Lost messages behind the policer | Of those, savable | Froze in `leaving` |
|---|---|---|---|
| 8dc3eda5 | 5 | 2 | 2 |
| With fresh holes first, and the other changes to catch-up | 12 | 5 | 4 |
| ... but without fresh holes first | 9 | 1 | 5 |
| Old holes share the large debts' turns after a quarter of the window | 4 | 1 | 12 |
| ... after half | 5 | 3 | 11 |
| **... after three quarters** | **10** | **3** | **4** |

**Cause.** Small and large debts take turns. A small hole that was older than a quarter of the window came last in the turns of the small ones, and also in those of the large ones.

**Fix.** In the last quarter of its window it takes part in the turns of the large debts, in which the oldest goes first (`publisher/catch_up/sweep.rs`).
Any sooner cures the policer's world, but freezes the other. Why was not traced. The gain of what we kept is within chance, and the policer's world still loses more often than at 8dc3eda5.

**Test.** The one above, unchanged. It is at its ceiling of four seeds with other losses.

**Cost.** Large debts share their turns with such holes.
