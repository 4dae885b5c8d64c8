# A life that nobody hears until its successor has begun is only named

Status: a limit

**Found by:** the random model (seeds 9421197 and 9432448).

**How it shows.** A publisher is cut off from its birth, publishes and closes. Its successor is announced, and then the cut ends. The first still lingers, but its messages are named in exact notices and not delivered.

**Why no bus can mend it.** Until the cut ends the desk has the same datagrams as if the successor were the first of its name, or followed a crash, so it must not wait.
After that, the old life's messages would come behind the new epoch's, which the fifth promise forbids.

**Test.** `a_life_that_is_cut_off_until_its_successor_has_begun_is_delivered` is expected to fail. `a_life_that_is_mute_until_its_successor_has_begun_is_named` runs these seeds and two in which only its heartbeats were lost.

**Attacked by someone else:** 72 random worlds of restarts, failovers and cuts on real processes. No such life went unnamed.

**Closed as a limit.** The expected failure is replaced by a test of the most that is possible, `an_epoch_first_heard_after_its_successor_gets_exact_notices_and_delays_nothing`.

**The argument and the new test, checked by someone who wrote neither.** Sound, given that an epoch which has closed ends before its successor begins. A twin's messages do come after a younger one's, but behind `NameConflict`, and these two were never alive together.
The new test wants exact notices and no delay, which is the most. The limit is the last of the fifth promise's.
