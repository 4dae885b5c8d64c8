# A watch waits for good for a job whose later, complete run it has seen

Status: fixed

**Found by:** a tester of the core, on real processes. [A fix](a-watch-ignores-a-nameless-life.md) had caused it.

**How it showed.** A job with no watched topic ran twice while a desk was stopped for 13 s. The watch then waited for it until `forget`, at 7 desks of 8.

**Cause.** The first run's notice came after the second had had its turn and ended. Only a life that was being followed could end the wait.

**Fix.** No watch waits for a life if a later one of its name has had its turn and listed its whole state.

**Test.** `a_watch_does_not_wait_for_an_unnamed_life_whose_successor_has_listed_its_topics_and_closed`.

**Cost.** None.

**Attacked by someone else:** On real processes it held at three desks that were stopped, and three that were cut off, for 13 s. The wait came back where the first run is known only from [a witness that has died](the-last-witness-dies.md), in 4 runs of 4.
