# A life that is found late is only named, though nothing had been told of its successor

Status: fixed

**Found by:** the random model (seed 11001245).

**How it showed.** A closed life was heard after a cut, and answered. Its successor was announced 30 ms later, so its messages were named and not delivered.

**Cause.** A life that is found late waits 110 ms for any that are older still. It held its successor back only once that wait was over.

**Fix.** It does so from its first answer.

**Test.** `a_successor_of_which_nothing_has_been_told_waits_for_an_elder_that_is_found_late`.

**Cost.** The successor's first message can be that much later.

**Attacked by someone else:** 72 random worlds of restarts, failovers and cuts on real processes, and runs of ten quick restarts. It held. But a desk took [two polls over each closed life](two-polls-for-each-closed-life.md), so one that polled twice a second fell 10 s behind.
