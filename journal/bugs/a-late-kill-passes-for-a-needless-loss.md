# The checker calls a message savable that went with its publisher

Status: fixed

**Found by:** `make soak`, which failed for 11 single messages.

**How it showed.** On real processes, with 56 kills of publishers and 1% loss, the checker called 35 single messages savable and lost.

**Cause.** A crash excused only what was scheduled before its time in the plan. A real kill comes a little later, and what is lost in that moment can never be repaired.

**Fix.** The excuse lasts as long as any desk heard from that life, as the other rules already had it. In the simulator the two times are the same.

**Test.** `a_kill_that_comes_late_excuses_what_went_before_it_and_nothing_of_the_next_life`, in the checker's `stability.rs`.

**Cost.** None.

**Attacked by someone else:** The workload that showed it passed on real processes (one run), with 123 messages lost and each named. The new test fails with the old rule.
