# `Behind` comes after the notice for a missed life, in the same batch

Status: fixed

**Found by:** the random model (seed 15000214).

**How it showed.** A desk that polled every 300 ms was handed another life's loss notice while a topic that was 450 ms old still passed for current. Its `Behind` was the next event.

**Cause.** Both wait in the queue that goes before all messages, and the loss was put there first.

**Fix.** `Behind` goes ahead of such notices.

**Test.** `behind_comes_before_the_notice_for_a_missed_life`.

**Attacked by someone else:** only by 42 random runs of real processes, with restarts, twins, cuts, delays and rewinds around each close. No late message came without `Behind`.
