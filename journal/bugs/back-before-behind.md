# A life that was taken for dead comes back, and its new topics pass for current for a moment

Status: fixed

**How it showed.** In a random world on the fake clock, a twin came back from a cut in which it had published on a new topic. `Back` withdrew its open notices, and `Behind` of `>` came only 25 ms later.

**Cause.** The notice for `>` stands in for `Behind` until a current epoch is heard again. This one was heard before it was made current.

**Fix.** It also ends when an epoch that is heard is made current.

**Test.** `a_life_that_was_taken_for_dead_is_behind_on_its_new_topics_as_soon_as_it_is_back`.

**Attacked by someone else:** On real processes, a life was cut off, was replaced, published on a new topic and came back, 4 times at each of three desks. `Behind` of `>` was always the first event of its return, and the topic was behind until its message came.
