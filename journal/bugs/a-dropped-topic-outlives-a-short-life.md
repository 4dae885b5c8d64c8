# A watch keeps a dropped topic's keys for good, if the life that dropped it completes and closes during a short pause

Status: fixed

**Found by:** a tester of the fix, on real processes.

**How it showed.** A restarted publisher had no watched topic, completed and closed while the desk was paused for 0.5 s. That desk kept the old keys, out of date, and others deleted them: 8 of 8.

**Cause.** A life that is first heard closed got no turn unless it owed a message. But one that is complete also owes a watcher its list of topics.

**Fix.** It gets its turn if it closed after a watch began (`needs_a_turn`). The same case is now 0 of 8.

**Test.** `a_life_that_is_first_heard_closed_removes_the_topics_that_it_has_dropped`.

**Cost.** None that was measured.

**Attacked by someone else:** real processes, with one or three short lives during a pause or a cut, with and without a key, and with only `peers`. All 20 desks deleted the keys and were complete.
