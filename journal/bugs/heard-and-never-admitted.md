# A publisher that is heard but cannot be asked is passed over without a word

Status: fixed

**How it showed.** A desk's hellos did not reach a second publisher of its topic. After 60 s it had had no event, and called the topic current (fake clock). A life that began and ended between two polls was never told either (real sockets).

**Cause.** Only epochs that had been admitted counted for `Behind`, and one that never answered was dropped in silence.

**Fix.** An epoch that has not answered is `Behind` as `>`, and one that waits for its turn is behind on its own topics. If it falls silent before it answers, a bus with no key gives the open notice for `>`. A life that closes now lingers for the window, and is delivered.
That left a life that crashes within a cut, or under a key within a pause, untold (real processes, `lives-in-cut`). It was thought that nobody else keeps its past, but the other publishers can.
Each now has the others answer a nonce, and lists those that it has seen end. A desk reads that list, and gives the open notice for `>` for a life that it never met and was owed something of. A recording answers no nonce, so it is in no list.

**What no bus can mend.** Suppose that no process which the desk hears afterwards was alive together with that life. After a cut, the desk then has the same datagrams as if it had never lived.
So it has if its switch forgets its groups while its application is not polling (the swarm's seed 47000002010153, which the judge still reports), or [between two of its reports](a-life-between-two-reminders.md).
After a pause it has the life's own datagrams. But none of them can depend on anything that was chosen since the subscription, for neither the desk nor anyone whom it can ask had sent that life a word.
So a recording from last year, played during the pause, gives the same bytes at the same times in the kernel. Whoever lacks the key must not be able to cause a loss notice, so neither may cause one.
Only a clock that all hosts trust, or a publisher's disk, could tell them apart, and the bus has neither.

**Test.** `a_publisher_that_is_heard_and_cannot_be_asked_does_not_pass_for_current` and `a_successor_that_waits_for_its_turn_is_behind` in `scenarios/freshness.rs`, `a_life_that_is_heard_and_dies_before_it_answers_is_told_of` in `scenarios/epochs.rs`, and `a_publisher_that_comes_and_goes_between_two_polls_is_not_missed_without_a_word` in `lineside/tests/api.rs`. Witnesses are shown by `a_life_that_a_desk_missed_is_named_once_if_other_publishers_heard_it` and the three after it, and `under_a_key_no_publisher_vouches_for_a_recording`. What cannot be mended is shown by `a_life_that_crashes_within_a_pause_is_named_under_a_key` and `a_life_that_crashes_within_a_cut_is_named` (an expected failure at the time).

**Cost.** A recording of heartbeats causes `Behind` of `>` while it is played. With no key, it or a forgery also causes a notice for `>`.
Witnesses changed the wire: a heartbeat is up to 28 bytes longer. A new publisher trades a hello with each other one, and again each minute. A subscription from within 100 ms after a crash can get the notice for that life. A desk with `peers` gets it for lives that it did not list.

**Attacked by someone else:** real processes under a key, with two lives that crashed within one desk's cut and another's pause. Both desks had both notices within half a second of its end, and a later desk had none.

**In the end.** The proof above rested on our own rule that a recording must cause no notice. Heartbeats are now dated under a key, and any that is not plainly old gets the notice ([why](../unseen-lives.md)): `a_life_that_crashes_within_a_pause_is_named_under_a_key` passes. After a cut the life cannot be named, so the spell is told: `a_life_that_crashes_within_a_cut_with_no_witness_is_covered_by_a_blackout` replaces the other test.

**That, checked by someone else:** the argument holds for a cut, and the spell is all that can be told. On real processes, a life that crashed or closed within a pause was named in 12 runs of 12, with and without a key, and with its clock 50 s slow or an hour fast. With its clock an hour slow it was not named, as docs/promises.md says. After a cut or a link that was down, `Blackout` came in all 6 runs that had a later publisher, and `Deaf` stood in the other 6. **`sub` gave 0 in those first 6, though ten messages or fewer were missed.** The same exit code follows a desk that merely started first, which is the price of that choice.
