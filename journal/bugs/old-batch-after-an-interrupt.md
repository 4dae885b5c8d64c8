# In Python, a poll after a caught Ctrl-C hands over an old batch with no warning

Status: fixed

**Found by:** a tester of the clients, on real processes.

**How it showed.** A program caught `KeyboardInterrupt`, slept for a second and polled. About one `poll` in four, and one `LiveMap.changes` in nine, then had only values over 0.9 s old, with no `Behind` or `Stale`.

**Cause.** The handler raised after the batch had been copied and before any of it was taken. A subscriber could take back any part of a batch but the whole, and a map was not asked again while it had changes in hand.

**Fix.** It can take back the whole, and the map is always asked.

**Test.** `an_application_can_give_back_the_whole_of_a_batch_that_has_grown_old`, in `lineside/tests/api.rs`, and `test_changes_that_were_interrupted_are_not_the_last_word`.

**Cost.** After such an interrupt, `changes` can have two values of a key, in order.

**Attacked by someone else:** On real processes none of 90 batches after a Ctrl-C was old. Polls, iteration and changing subscriptions were interrupted about 3,000 times, 254 of them with a batch in hand, and each subscriber had its 60,000 messages once and in order (two runs). So had a watcher, and no key of a map went back (one run).
