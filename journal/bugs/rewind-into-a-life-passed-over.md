# A rewind into a cleanly closed life gives a late desk open notices

Status: fixed

**Found by:** a tester of the fixes for closes and restarts, on real processes

**How it showed.** A life closed and its successor began. A desk started after that, and rewound into the first while it lingered. It got the open notice for `>`, or one for each stream at each rewind, where a desk that had run all along was told exactly which messages it lacked.

**Cause.** A life that owes a desk nothing is ended at once, before its names and ends are known. A rewind brought it back, and as it had missed its turn it was ended again at the next review, still without them.

**Fix.** A closed life that has missed its turn gets 250 ms to name its topics and list their ends. Its notices are then exact, and are not repeated. On real processes the desk was told of messages 1 to 40, once (2 of 2).

**Test.** `a_rewind_into_a_life_that_a_late_desk_passed_over_is_named_exactly_unless_it_cannot_be_asked`.

**Cost.** Those notices, and the turn of a third life, can come up to 250 ms later. One that does not answer in that time still gets open notices.

**Attacked by someone else:** On real processes, three late desks rewound twice into the closed life. Each was told of exactly messages 1 to 40, once (one run).
