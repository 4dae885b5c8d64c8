# Successors that waited behind a closed publisher's backlog were called silent, or kept a new watcher waiting

Status: fixed

**Found by:** an outside test of the clients, as two leads. Both were reproduced on the fake clock only.

**How it showed.** A publisher with `max_rate` closed with a long backlog. A successor that closed cleanly meanwhile was told `Silent` just before its messages, with no `Back`.
A watcher that began after the close showed the old state, as stale, for as long as the backlog took: 27 s.

**Causes.** The successor had left before its turn came, and so had been unheard for long. A closed life that keeps state is given a turn at a new watcher, and no turn ends until all has been sent.

**Fix.** An epoch that has stayed for as long as it said is not newly called silent. A closed life that is still sending, and owes the desk nothing, gets no turn if a complete successor waits.

**Tests.** `a_successor_that_has_closed_and_left_before_its_turn_is_not_called_silent` and `a_new_watcher_does_not_wait_for_a_replaced_life_that_is_still_sending_its_changes`. Both failed without the fix.

**A watcher that had already given the closed life its turn** still waited. That turn now ends by the same rule, with `Closed`: `a_watcher_that_begins_between_two_lives_does_not_wait_for_the_first_ones_changes` failed before.
To ask the streams whether anything is owed did not work, since one that is followed always says yes. It goes by how far back the desk's subscriptions reach, so a desk with any from before the close still waits.

**Cost.** None.
