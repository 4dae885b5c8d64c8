# Long blocks overflow a small hold, and a desk with no fault loses messages

Status: fixed

**Found by:** `shared_loss_by_chance_is_no_jam`, when a change to the wire gave it another draw.

**How it showed.** Racks lost a tenth of their packets by chance, which passed for strain. With a `held_bytes` of 64 KiB and a window of 1 s, healthy desks lost messages in 5 draws of 31 before that change, and 8 after (simulated).

**Cause.** A desk waited up to 64 ms for a block's parity, which was as long as its hold lasted. What it then dropped had to be fetched, within the small allowance of a strained bus.

**Fix.** A desk whose hold takes fewer than 16 blocks asks without waiting for parity (`subscriber/live/lane.rs`). Gaps on a path that reorders are no longer a vote for longer blocks.

**Test.** That one, and `reordered_answers_do_not_slow_a_fetch`.

**Later.** Ten draws of 200 still lost. One cut left the evidence of loss between its two limits, where a lease neither grows nor is doubted, and on a thin feed it stayed there for half a second.
Loss that goes on after a cut, with no queue, is now doubted at once, and evidence fades while there is no queue. None of 100 draws loses (`desks_with_the_smallest_hold_lose_nothing_in_any_draw_of_shared_loss_by_chance`).

**Cost.** Such desks draw more repairs while blocks are long.

**Attacked by someone else:** Only by one run of `smallest-hold` on real processes, which passed. It has 5% loss that is not shared, and the default window ([runs](../outside-runs.md)).
