# A cut counts twice against the way back

**Found by** `publishers_that_share_a_narrow_uplink_get_over_a_short_cut`, after other changes had shifted its draws. One healthy desk froze for 560 ms, seconds after a cut of its publishers had ended.
On 24 other draws, the worst freeze was 226 ms at 17fcd608, and one draw reached 719 ms at 91149e99 (simulated).

**Cause.** A trace of that desk's fetches showed their spacing go from 10 ms to 40, 160 and 600, and stay there. It had taken its way back to one publisher for full.
The first heartbeat after the cut began a ration, as designed. But the last hello of the cut was still unanswered, so the next hello counted it as a new loss, and the ration widened at once.
We take the next two steps to have been hellos lost by chance, since one loss is enough to widen a ration. The code had not changed since 17fcd608.

**Fix.** If a ration begins or widens at the first heartbeat after a silence, the hello that is still out is not counted again. That draw's worst freeze is now 13 ms.

**Still so.** A cut still begins a ration, and chance losses just after it can widen that.

**Wrong guesses.** We suspected the quicker fetches on stalling paths, and the parity copies that calm desks had stopped keeping. Keeping those copies left the freeze exactly as it was.

## The policer test, at the same time

`two_hundred_desks_lose_nothing_though_their_thin_publishers_are_behind_a_policer` broke too, and that was a regression: 19 of 24 draws lost messages, against 9 at 17fcd608.
Calm desks kept no copies for parity, so a crowd's first losses were resent to each desk, and overflowed the policer. Lanes with eight or more listeners now always keep copies, and 10 of 24 draws lose. The cost in CPU was not measured.
