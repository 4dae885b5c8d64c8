# A slow screen's batch outlasts its events

Status: fixed

**Found by:** an outside test of the clients, `outside/finds/clients/a-slow-screens-batch-outlasts-its-events.py`.

**How it showed.** After a pause of 2 s at 5,000 messages a second, a handler of 10 ms stayed in one Java poll, or one loop over Python's list, for 100 s. A screen that draws once for each batch never drew `Behind`.

**Cause.** Both counted the events that waited. When those expired, newer ones made up the count.

**Fix.** Java's poll ends after a second, as its watcher's and Rust's do. Python's loop ends at the first loss notice after a second.
It does not end at the second itself, since a list that stopped short for no reason that the program can see would lose the last events of one that polls once and closes.

**Tests.** `aSlowHandlersPollEndsAfterASecond`, `test_a_slow_loop_ends_once_the_events_that_waited_are_gone`.

**Found beside it,** by the scene `languages`: `if events` ran Python code of ours, in which an interrupt could be raised. It is native, like `len` (`test_testing_a_list_and_adding_it_…`).
