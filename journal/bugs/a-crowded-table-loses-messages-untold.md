# With 196,608 names known, a rewind or a dropped topic loses messages untold

Status: fixed

**Found by:** a tester of the core, on real processes.

**How it showed.** A rewind into a job that had closed brought nothing. Nor did a subscription that ended after a pause in which a publisher had started. Each in 3 runs of 3.

**Cause.** Names that were read and not kept were judged once, by the subscriptions of that moment. A closed life is not read again, and subscriptions that had ended did not count.

**Fix.** Those count, as they do for names that are kept. A reading that is out of date leaves the names in doubt, so the rewind gets the notice for `>`.

**Test.** `names_that_nobody_wants_do_not_hide_a_closed_life_from_a_rewind`, and the one after it, in `scenarios/names.rs`.

**Cost.** That rewind is told, and not served.

**Attacked by someone else:** On real processes, the rewind and the dropped topic each had all five messages (one run each). Subscribing or unsubscribing beside an unwanted life that had closed brought no false notice (one run each).
