# Desks with `peers` and the wrong key that start together take the bus for empty

Status: fixed

**Found by:** a tester of the fixes, on real processes.

**How it showed.** Of such desks without multicast, started four at a time, 15 of 24 were `Synced` with no publishers, and 13 had logged nothing after 7 s.

**Cause.** A publisher answered one knock under another key every 20 ms. The desks knocked in step, so the same one took the answer each time.

**Fix.** It still gives 50 a second, but may be 4,096 ahead of that. One address and port gets three, until all have been paid for. On real processes 0 of 24 were then `Synced`, and all named the key.

**Test.** `desks_that_knock_together_under_another_key_are_each_answered`, `answers_to_knocks_under_another_key_are_bounded_however_many_desks_knock`.

**Cost.** A burst of up to 4,096 short datagrams, and a table of as many addresses. Over 1,365 such desks at once, or a flood of knocks from many addresses, can still leave one unanswered. So can the loss of all three answers, until the others' are paid for.

**Attacked by someone else:** On real processes, of 96 desks with the wrong key that started four or 24 at a time, on one host or four, none was complete and each logged the cause.
