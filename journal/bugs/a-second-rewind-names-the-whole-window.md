# A second rewind into a closed life has the whole window named

Status: fixed

**Found by:** the check of the promises from outside, on real processes.

**How it showed.** After `Closed`, a desk rewound one topic by 3 s, did not poll for 150 ms, and rewound another. The first notice was for 338 to 600, and the second for 1 to 600 (3 of 3).

**Cause.** A rewind waits 75 ms to hear where it begins. That deadline stayed after the answer, so the next rewind inherited it, spent or nearly so.

**Fix.** The answer that leaves no rewind waiting clears it. The tester's case now gives narrow notices, 3 of 3.

**Test.** `a_second_rewind_into_a_closed_life_names_only_what_it_reaches_whenever_it_follows_the_first`.

**Cost.** None. Rewinds that wait together still share a deadline.

**Attacked by someone else:** real processes, with three rewinds into a closed life of 400 to 5,000 streams, under 10% loss, a round trip of 40 ms, ten polls a second, or only `peers`. The notices were narrow. With a round trip of 100 ms the whole window is named.
