# Random loss slows catch-up, which costs small holds messages

Status: open

The tests below passed at f6e956b. All figures are simulated.

**The trade.** A desk has one speed. Loss cuts it even with no queue, because a policer gives no other sign, and that keeps a crowd behind a policer from collapsing.
Random loss of 5 to 10% looks the same until some hundreds of packets have shown it to be usual.

## Large messages and a hold of 64 KiB

`the_smallest_hold_loses_no_large_message` is expected to fail. Draws that lose messages:

| World | 64 KiB | The default hold | That, and all times scaled to a window of 10 s |
|---|---|---|---|
| `large_messages_from_afar` | 3 of 40 | 1 of 40: one message, across a fault | 0 of 40 |
| `large_messages_and_a_short_window` | 12 of 40 | 0 of 40 | 0 of 12 |

No draw broke a promise. `a_healthy_desk_with_the_default_hold_loses_no_large_message` keeps the middle column.

In the first world the way back is cut for half the window. The desk returns with a ration of requests, and at a speed that chance has cut below 1.
In the second the hold overflows once. All that is live must then be fetched again, and a full hold drops most of that too.

Keeping such a desk off the shadows did not cure it: 11 draws of 40 still lost. A cure needs a pace of its own for a full hold.

The world of `distant_desks_that_can_hold_four_round_trips_lose_nothing` passes on its own seed, but loses the same way in 6 draws of 24.
With the default hold it lost in none of 12, nor in 3 that were scaled.

## Mended: a tunnel that loses and reorders

With 5% lost and 5% overtaken, chance put a thin feed over `HEAVY_LOSS`. The desk's copies then stopped, and its fetches started slowly.
Draws of `a_tunnel_that_also_loses_and_reorders_always_costs_under_a_second` that failed, with other work landing between the rows:

| | Before | After |
|---|---|---|
| An overtaken packet is no sign of a queue | 17 of 801 | 3 of 801 |
| Loss is believed four times as fast only from the step after its proof | 36 of 1,800, one of which lost messages | 0 of 1,800, and 0 of 1,000 new ones |

The step that completes a proof is chosen for its losses, and by itself took the mean from 5% to 14%. After the second change `tight-policer`, `policed-site` and `policed-thin-publishers` lost nothing, in one draw each.
