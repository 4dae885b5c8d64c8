# Catch-up crawls after a spell of heavy loss

Status: partly fixed by [measuring loss as a debt begins](../stalls-and-bad-cables.md)

**Found by:** the simulator's search of small worlds.

**How it shows.** After 1.4 s of 90% loss, on a path that goes on losing a tenth, desks lose savable messages within a window of 3 s. That happens in 6 of 12 seeds (simulated).

**Causes,** from traces of two seeds:

- Loss is a mean over at least 200 packets. At a low speed on a quiet feed only a few come each second, so it read 0.27 to 0.22 for 2 s after the spell, and there was no slow start.
- Chance loss of a tenth, with no waiting, kept the speed near 0.6. It is put down to chance only once cuts have nearly halved the speed, which they never did.
- A speed is a multiple of the feed. That had gone quiet, and its rate fell from 950 to 360 kB/s before the debt was old enough to hold it.

**Tried.** A mean over only the last second's packets, while loss is heavy and under 50 come in that time. It still lost in 6 of 12 seeds: 13,664 messages against 13,448.

One more trial for each cause, on 36 simulated seeds. None was kept.

| | Seeds that lose | Messages |
|---|---|---|
| No change | 15 | 28,727 |
| Heavy loss fades four times as fast while there is no excess and no waiting | 13 | 27,377 |
| With no waiting, light loss is chance once cuts have taken a tenth of the speed | 13 | 29,735 |
| Any large debt counts as old, and so holds its feed's rate | 22 | 83,181 |
| All three | 20 | 58,404 |

The last trial changed nothing when it applied only at the quick price, so these desks probably catch up at the cheapest.

**Test.** `desks_catch_up_within_the_window_after_a_spell_of_heavy_loss` is expected to fail.
