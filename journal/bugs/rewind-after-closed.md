# A rewind passes over a publisher that has just closed, without a word

Status: fixed

**How it showed.** A desk followed one topic of a publisher, and was told `Closed`. A second later it subscribed to another with a rewind of 5 s. The publisher still lingered with those messages, and the desk got neither them nor a notice. A desk that had followed nothing of it got them all (fake clock).

**Cause.** A close now keeps the window, but a rewind reopened only a life of which nothing had been told. The random model owed a rewind nothing after a close, and so did not see it.

**Fix.** A life has one turn, since more messages could mix into its successor's. So each stream that such a rewind reaches gets a notice for what is untold of its last window, once.
So it does if the life was taken for dead, and is then heard to linger. One that is not heard cannot be told from one that crashed, which has no window.

**Test.** `a_rewind_into_a_life_that_has_had_its_turn_and_still_lingers_is_named_once` and `a_rewind_into_a_life_that_was_taken_for_dead_and_still_lingers_is_named`, in `scenarios/epochs.rs`. The model now owes a rewind whatever a lingering life holds.

**Cost.** A `Loss` can follow `Closed`, but only after a rewind. It may name messages that are older than the rewind, since the publisher is no longer asked.

**Attacked by someone else:** 1,500 random worlds with four rewinds each around a close, with loss, successors, shared streams and dropped topics, and 1,000 fresh worlds of the model. Nothing went unnamed, and nothing was delivered twice.
