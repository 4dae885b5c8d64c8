# A message that nobody read costs a later rewind its messages

Status: fixed

**Found by:** the outside scene `churn`, on real processes with no fault.

**How it showed.** A desk subscribed to a topic for 23 ms and read nothing of it. A rewind of 3 s, 1.5 s later, got `Overtaken` for 16 messages though nothing after them had been delivered.

**Cause.** The brief subscription queued one message, which `unsubscribe` withdrew. The mark of what had been told went back only to that message, and not past those that were skipped before it.

**Fix.** It goes back to the last message that was really told.

**Test.** `a_withdrawn_message_overtakes_nothing_that_a_later_rewind_asks_for`.

The scene's `join-late` is another matter. The worst follow a rewind of 3 s on all of a publisher's topics, which takes 1.5 s because catch-up starts slowly.
