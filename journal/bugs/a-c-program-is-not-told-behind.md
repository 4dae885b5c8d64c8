# A C program is not told `Behind`

Status: fixed

**Found by:** an outside test of the clients, on real processes.

**How it showed.** Without `LINESIDE_ALL_EVENTS`, a program read 175 of 200 messages up to 4 s old with no event, and saw a stream's numbers start again with no `Retired`. With it, and an array of 256, it read the same old messages, even under a `max_age` of 0.2 s.

**Cause.** By default the library left out every kind of event after the first seven. An array was judged as it was filled, and its length was guessed from the program's past speed. Messages of a feed with members escaped even that guess.

**Fix.** The filter is deleted, with the symbol that served programs built with the first header. A message that could yet grow too old comes [only first in an array](../judging-at-hand-over.md#cs-array), and in Rust's `all_at_once`.

**Tests.** The scenes `a_quick_reader_that_turns_slow_within_a_batch_is_warned_before_its_next_item` and `messages_that_pass_their_max_age_within_a_batch_are_named_and_not_handed_over`, whose C program has no `#define`. Without the fix both failed, even with one. `a_batch_taken_whole_has_a_message_that_could_grow_too_old_only_as_its_first_event` holds Rust to the rule.

**Cost.** About 0.5 µs for each message. A program that polls once a frame is `Behind` whenever messages come faster than frames, until it is changed to poll until the count is 0. One that fails on an unknown kind must pass over it.
