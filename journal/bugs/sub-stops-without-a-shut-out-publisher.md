# `sub` gives 0 without the messages of a publisher whose multicast misses the host

Status: fixed

**Found by:** a tester of an earlier fix, on real processes.

**How it showed.** With a timeout of 300 ms or less, in 12 runs of 12, though another publisher had named it.

**Cause.** Such a life counted in the lag only once `>` was behind.

**Fix.** It counts from when it is first named.

**Test.** `a_shut_out_publisher_counts_in_a_desks_lag_from_when_it_is_first_named`.

**Attacked by someone else:** the finder's script again, and 24 short runs of `sub` beside jobs that close or crash, on real processes. None stopped too soon, or said that it had stopped behind.
