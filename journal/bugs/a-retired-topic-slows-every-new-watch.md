# A publisher that has retired its state slows every new watch

Status: fixed

**Who found it.** An outside test of the fix that makes new watches wait for publishers that others hear.

**How it showed.** Once any publisher had retired all its topics of state, every new desk took 1 s to be complete, and not 0.2.

**Cause.** Publishers counted the others that had ever kept state, and desks those that keep some now. So a desk always seemed to lack one.

**Fix.** Both go by the latest heartbeat.

**Test.** `a_new_watch_does_not_wait_for_a_publisher_that_has_retired_all_its_state`.
