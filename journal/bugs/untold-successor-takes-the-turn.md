# A successor with no wanted topic costs the life before it its messages

Status: fixed

**How it showed.** In a random world on the fake clock, a life that lingered was found after its successor, of which the application had been told nothing. Its messages were named as lost.

**Cause.** A successor counted as begun once it was admitted.

**Fix.** It counts only once it has been announced. Until then it goes back to waiting.

**Test.** `a_successor_of_which_nothing_has_been_told_gives_way_to_a_life_that_is_found_later`.

**Attacked by someone else:** On real processes, a successor with no wanted topic began as a cut ended, 8 times at each of three desks. Every message of the life before it was delivered.
