# A life that is found after its successor is never told, and holds up the next

Status: fixed

**How it showed.** A publisher closed and was restarted during a cut of 0.2 s. In 10 seeds of 20 the first life's messages were neither delivered nor named, though it still answered. A third life then waited behind it for as long as it lingered (fake clock).

**Cause.** A desk admitted whichever life answered first. One whose turn had passed was left waiting for ever, and counted as not yet over.

**Fix.** A desk that missed a life's birth waits one heartbeat and a round trip before it admits it, so the lives that linger are found and delivered in their order. One that is found later still is ended at once. Its messages are named in notices, and it has no `NewEpoch`, which would seem to replace the living one.
A closed life's heartbeats say when it closed (`closed_at`), so one that owes a desk nothing is passed over without a word or a wait. A rewind can still reach it while it lingers. A cut that hides both lives no longer ends the one that lingers.

**Test.** In `scenarios/epochs.rs`: `an_epoch_that_is_first_found_after_its_successor_is_delivered_or_named`, `a_closed_epoch_that_is_never_told_does_not_hold_up_a_living_one`, and the five from `lives_that_close_during_a_cut_or_a_pause_are_delivered_in_their_order` on.

**Cost.** A publisher that started during a desk's cut or pause is admitted 65 to 90 ms later. A closed publisher's heartbeat has one more field.
