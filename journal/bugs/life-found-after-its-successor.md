# A life that is found after its successor is never told, and holds up the next

Status: fixed

**How it showed.** A publisher closed and was restarted during a cut of 0.2 s. In 10 seeds of 20 the first life's messages were neither delivered nor named, though it still answered. A third life then waited behind it for as long as it lingered (fake clock).

**Cause.** A desk admitted whichever life answered first. One whose turn had passed was left waiting for ever, and counted as not yet over.

**Fix.** A desk that missed a life's birth waits two heartbeats and a round trip before it admits it, so the lives that linger are found and delivered in their order. For one that is heard and has not answered it waits up to 350 ms. One that is found later still is ended at once. Its messages are named in notices, and it has no `NewEpoch`, which would seem to replace the living one.
A closed life's heartbeats say when it closed (`closed_at`), so one that owes a desk nothing is passed over without a word or a wait. A rewind can still reach it while it lingers. A cut that hides both lives no longer ends the one that lingers. And a life that dies while it waits gets its turn when the one before has been unheard for a window.

**Test.** In `scenarios/epochs.rs`: `an_epoch_that_is_first_found_after_its_successor_is_delivered_or_named`, `a_closed_epoch_that_is_never_told_does_not_hold_up_a_living_one`, the five from `lives_that_close_during_a_cut_or_a_pause_are_delivered_in_their_order` on, `a_life_that_is_heard_and_has_yet_to_answer_keeps_its_turn_for_a_moment`, `a_desk_that_starts_with_a_successor_and_rewinds_gets_the_life_before_first`, `one_lost_heartbeat_after_a_cut_does_not_cost_a_lingering_life_its_turn` and `a_life_that_dies_while_waiting_for_a_turn_that_never_comes_is_named`.

**Cost.** A publisher that started during a desk's cut or pause is admitted 110 to 135 ms later. A closed publisher's heartbeat has one more field.

**Attacked by someone else:** Short jobs of one name ran through cuts, pauses, loss and jitter, on the fake clock. None was lost untold. That found [a life born as a cut ends](born-as-a-cut-ends.md) and [one announced after its successor](earlier-life-announced-last.md). Jobs that overlap by less than the network's delay are not known for twins, and may be named and not delivered. So may a life whose successor has been admitted and has no wanted topic.
