# A dead publisher that `--expect` leaves out keeps the page grey

Status: fixed

**Found by:** an outside test of clients, in a real browser.

**How it showed.** The page never showed a test rig's keys, and was still not live 45 s after the rig was killed.

**Cause.** The page's subscriber for messages also takes every topic of state, and its lag decided the headline.

**Fix.** That lag leaves out a plain publisher that is not expected and has nothing but state. One that sends plain messages still counts, since the page gets those.

**Test.** `a_dead_publisher_of_state_adds_no_lag_for_a_program_that_does_not_expect_it`.

**Cost.** None.
