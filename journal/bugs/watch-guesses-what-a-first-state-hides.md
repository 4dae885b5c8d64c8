# `watch` guesses what a life's first state hides

Status: fixed

**Found by:** an outside test of the tools, `outside/finds/tools/watch-gives-3-for-a-load-that-sets-a-key-twice`, and by reading for feeds.

**How it showed.** `watch` gave 3 if a new life set a key twice as it loaded. It could give 0 for a new feed whose changes it had missed.

**Cause.** It compared the number of the first state with its count of keys. That number counts the load too, and a feed's is its application's own.

**Fix.** The first byte of a snapshot's messages says whether the topic has changed since its publisher became complete. The watcher judges by that and by the stream's own count, a member's for a feed. No packet grows.

**Test.** `a_load_hides_nothing_though_it_sets_a_key_twice`, `a_key_that_was_set_again_after_the_load_is_hidden_…`.

**Attacked by someone else.** A second member loaded the sum of the first one's changes while a desk was cut off, and half the watches gave 0. So a feed's first state again counts as a sum unless it has a key for each number. The test's cases for members now demand that: `a_members_load_may_hide_a_fellows_changes_…`. A feed that starts from a high number under a running `watch` thus gives 3.
