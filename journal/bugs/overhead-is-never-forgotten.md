# A watcher that once polled seldom is later handed old changes with no `Stale`

Status: fixed

**Found by:** a tester of [the first fix](one-message-for-each-frame.md), on real processes.

**How it showed.** After 25 s of polling once a second, and 10 s of polling promptly, it turned slow. Its batch ran on for a second. The first fix had caused this.

**Cause.** An overhead was only measured again while events were left waiting.

**Fix.** Any round that takes under half of it lowers it.

**Test.** `an_overhead_that_has_gone_is_forgotten`.
