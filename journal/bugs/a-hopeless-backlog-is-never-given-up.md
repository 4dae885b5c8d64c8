# A desk that can never catch up stays a window behind for good

Status: fixed

**Found by:** reasoning about narrow links, and then the real scene `tight-small-holds`.

**How it showed.** Simulated: four desks that hold a ninth of a window were cut off for 2 s, behind an uplink with a fifth of a feed to spare. From then on they were a whole window behind, and lost three messages in four, for as long as the feed ran.

**Cause.** With `s` feeds to spare and a hold of `H` seconds, a desk that is `L` behind moves at no more than `s + H / L`. If that is under 1 at the window's edge, it cannot get away, and order forbids it to deliver anything newer before the rest is named.

**Fix.** After an absence, and then a whole window of losses, it works that out for all its feeds together. It takes `s` as a cut more than its leases ever brought meanwhile. If the sum is under 1 it delivers what it holds, names the rest with the new cause `TooFarBehind`, and goes back to the lanes.
A desk whose application is too slow does not.

**Test.** `desks_that_could_never_catch_up_skip_to_the_present` and `no_others_do`, in the simulator's `strained.rs`. The checker allows such a notice only after a fault and a window of losses.

**Result.** Simulated, those desks are current 4.5 s after the cut in 19 draws of 20. In the other, one falls behind again.

**Cost.** These notices come before their messages have expired, so a window's worth goes at once. If the link would have been widened a moment later, that could have been saved. A desk whose own port is too slow for its feed may skip too, if it was also away.
Desks with a little more room [still stay at the edge](a-sick-desk-costs-its-neighbours.md).

**Attacked by someone else:** Real processes, with small holds, in some 15 runs. The skip kept order and named every message, also with changing subscriptions and large messages. Slow applications did not skip, nor did mute desks, nor those behind 1.5 to 2.3 times the room. But desks that were never away, behind a port too slow for their feed with a queue of 300 ms, skipped in three runs of three, and were soon a window behind again.
