# A message states an old age with no `Behind`

Status: fixed

**Found by:** a test of the C interface on starved cores. An outside test of the core traced it.

**How it showed.** Messages of a current topic stated 342 ms, and were truly 191 ms old.

**Cause.** A batch keeps the estimate of the publisher's clock from when it was lent, while `Behind` goes by a newer and tighter one.

**Fix.** An answer that lowers ages by over 2 ms ends the batch at its next check of freshness. The next poll has the rest.

**Test.** `a_loan_ends_when_its_ages_turn_out_to_be_loose`.

**Cost.** A batch can end early, once for each such answer.
