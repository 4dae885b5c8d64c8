# Unicast fallback resumes for a desk that is seconds behind, and overflows its rack's link

Status: fixed

**Found by:** running `several_desks_that_lose_multicast_cost_a_rack_with_little_room_nothing` on other draws, of which about one in seven failed.

**How it showed.** Simulated: four desks lost multicast behind a link with 1.3 times the room that the feeds need. In some draws their eight neighbours fell a whole window behind, and lost up to 1,716 messages.

**Cause.** A desk that has given way gets copies again once no fetch has said `is_congested` for 300 ms. That happened again and again to desks that were seconds behind.
We did not trace whether their fetches were lost or lacked the flag. In the bad draws the link was offered up to 2.6 times its rate, and the publishers sent 0.7 to 0.9 MB more in copies than in a good one.

**Fix.** In congestion mode, a fetch that names a message over a second old keeps copies off until a later fetch shows otherwise, or the desk has been silent for 3.5 s (`publisher/unicast/roster.rs`).

| 30 simulated draws | Before | After |
|---|---|---|
| Draws in which neighbours lost messages | 2 | 0 |
| Draws in which they froze for over 3 s | 8 | 0 |
| Their longest freeze in the other draws | 2.8 s | 2.8 s |

**Test.** The one above, and `a_desk_that_is_far_behind_gets_no_copies_until_it_shows_that_it_has_caught_up`.

**Cost.** In congestion mode, a desk without multicast that has given way must fetch until it is within a second of the present.
