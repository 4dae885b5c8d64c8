# A publisher that is heard but cannot be asked is passed over without a word

Status: partly fixed

**How it showed.** A desk's hellos did not reach a second publisher of its topic. After 60 s it had had no event, and called the topic current (fake clock). A life that began and ended between two polls was never told either (real sockets).

**Cause.** Only epochs that had been admitted counted for `Behind`, and one that never answered was dropped in silence.

**Fix.** An epoch that has not answered is `Behind` as `>`, and one that waits for its turn is behind on its own topics. If it falls silent before it answers, a bus with no key gives the open notice for `>`. A life that closes now lingers for the window, and is delivered.
Under a key it gets `Behind` alone. Nothing more is possible: the desk gets the same datagrams from a recording, and whoever lacks the key must not be able to cause a loss notice.
Nor can anything be said of a life that begins and crashes while none of its datagrams arrive, as in a full cut, or while the kernel holds up a rejoin. Nobody else keeps its past.

**Test.** `a_publisher_that_is_heard_and_cannot_be_asked_does_not_pass_for_current` and `a_successor_that_waits_for_its_turn_is_behind` in `scenarios/freshness.rs`, `a_life_that_is_heard_and_dies_before_it_answers_is_told_of` in `scenarios/epochs.rs`, and `a_publisher_that_comes_and_goes_between_two_polls_is_not_missed_without_a_word` in `lineside/tests/api.rs`. What cannot be mended is shown by `a_life_that_crashes_within_a_pause_is_named_under_a_key` and `a_life_that_crashes_within_a_cut_is_named`, which are expected to fail.

**Cost.** A recording of heartbeats causes `Behind` of `>` while it is played. With no key, it or a forgery also causes a notice for `>`.

**Attacked by someone else:** Under a key, recordings of six lives that crashed or closed were played at old and new desks, forwards and backwards, with 60 seeds. They caused no event of any epoch, and no `Behind` was left half a second later.
