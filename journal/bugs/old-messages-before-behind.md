# Python and Java hand over old messages before `Behind`

Status: fixed

**How it showed.** An application that had been quick took 300 ms over one message. It was then handed the rest of its batch, up to 255 messages, with no `Behind`.

**Cause.** Both bindings copy a batch, and the subscriber counted the copy as handed over.

**Fix.** Once a batch has taken 20 ms, they give the rest back, and the next poll has it again behind any notice.
`unsubscribe` at first counted the whole batch as handed over, so that batch was finished however slowly. It now leaves the lent events where they are, and the batch can still end early.
In C there is no such bug: the whole array is handed over in one call, while it is fresh, and the library is not called again until the application has done with it.

**Tests.** `test_a_loop_that_turns_slow_is_told_before_its_next_message`, `test_so_is_one_that_has_just_unsubscribed`, `aHandlerThatTurnsSlowIsToldBeforeItsNextMessage`, `soIsOneThatHasJustUnsubscribed`.

**Cost.** A reading of the clock for each event.
