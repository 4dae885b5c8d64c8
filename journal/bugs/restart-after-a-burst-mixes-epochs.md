# A clean restart after a burst is called a conflict, and the old life's messages come after the new one's

Status: fixed

**Found by:** a tester, on real processes.

**How it showed.** A publisher sent 8 MB and closed, and its successor opened 20 ms later. Desks got `NameConflict`, and thousands of old messages after the `NewEpoch`. A board could end on an old value.

**Cause.** Heartbeats said nothing of a close until everything had been sent. Meanwhile the life seemed open beside its successor, so the two were taken for twins.

**Fix.** `closed_at` is set from the close on. `leaving_in` still says when all has been sent.

**Test.** `a_successor_that_starts_while_a_closed_life_still_sends_is_no_twin_and_waits_for_it`.

**Cost.** The protocol changed, but no format. A successor's messages wait, and are `Behind`, until the closed life has sent its last.

**Attacked by someone else:** real processes, with bursts of up to 100 MB and a successor 5 to 200 ms after the call to `close`. It held in 7 runs of 7 on idle cores. On busy cores, lives up to some 35 ms apart could still be taken for twins.
