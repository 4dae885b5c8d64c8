# A durable desk calls a topic current too soon, or behind for good

Status: fixed

**Found by:** outside tests of histories, of networks and of clients' records, on real processes.

**How it showed.** A topic was `Current` before its history had been read, and for 4.2 s after its publisher's death at a slow desk. A closed epoch that lingered kept its dead successor's topic current. A crashed epoch's topics went `Behind` after their successor had closed, or another name had taken them over.

**Cause.** The desk took 1,024 live events at once, and no notice until those were handed over. It passed the live `Current` on. Any process of a name counted as heard.

**Fix.** Live events are taken one at a time, through the same batch as any application's. `Behind` overtakes what is queued, and a queued `Current` is checked as it is handed over. A live `Current` waits for the history of that topic's publisher. Each epoch is judged by who runs after it.

**Test.** The rules `OldIsNotCurrent` and `DeadIsNotCurrent` in all simulated worlds, and `a_topic_that_another_name_has_taken_over_becomes_current`.

**Cost.** A call for each live event, where there was one for each batch. The speed was not measured.
