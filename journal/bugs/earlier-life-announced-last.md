# A life that has closed is announced after its successor

Status: fixed

**How it showed.** A desk woke from a pause with a life's old heartbeats in its socket, and did not hear those that told of its close. It was given the successor whole, and then `NewEpoch` of the earlier life (fake clock; one random world in 3,000).

**Cause.** A closed life now goes on answering, and a Welcome does not say that it has closed. So the desk took it for open later than its successor was.

**Fix.** A life whose answers are over three heartbeats ahead of its heartbeats takes its turn by the last heartbeat that showed it open.

**Test.** `a_life_whose_close_goes_unheard_does_not_get_behind_its_successor_by_answering`, in `scenarios/epochs.rs`.

**Attacked by someone else:** 48 timings of the successor's start and the desk's waking, with the close unheard. The order held.
