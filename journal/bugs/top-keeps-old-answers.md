# `top` shows a dead desk as well for good, and a restart as twins

Status: fixed

**Found by:** a tester of the operator's tools, on real processes.

**How it showed.** Once its requests stopped reaching a publisher, `top` went on calling that live, and a killed desk `ok` and heard 0.2 s ago. After a crash and a restart it called both lives `TWIN` for a second.

**Cause.** The observer never dropped a publisher's last answers. And a life counted as a twin until it was silent.

**Fix.** An answer is dropped after six more questions have had none. Lives are twins only if each was heard after the other began.

**Test.** `what_a_publisher_last_answered_is_not_shown_once_it_has_stopped_answering`, `a_life_that_has_just_crashed_is_no_twin_of_its_successor`.

**Cost.** On a very lossy path a publisher may show as `UNREACHABLE` for a moment.

**Attacked by someone else:** on real processes at 8ee4236: blocked requests, crashes with restarts, real twins, 20 `top`s at once, 20% loss, a cut, and pauses of either side. It held, except that a `top` which was itself paused over a restart showed `TWIN` in one picture (5 of 5).

**Mended since.** Twins are told by the order in which their heartbeats were read: `a_crashed_life_is_no_twin_of_its_successor_if_the_heartbeats_of_both_are_read_late`.
