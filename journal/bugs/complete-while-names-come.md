# A new watch is complete, and empty, while a healthy publisher is still naming its topics

Status: fixed

**Found by:** a tester of the clients, on real processes.

**How it showed.** A watch of the last of 2,000 topics expected nobody. At 1% loss and with frames of 100 ms it was `Synced` with no publisher at 1.2 s, and had its key at 2 s, in 18 runs of 24. With 20,000 topics `wait_until_complete` succeeded and `get` found nothing.

**Cause.** A publisher that has not named its topics was waited for only a second, since it may be a recording. That was applied to one that had answered too.

**Fix.** A watch that expects nobody, and has a wildcard or no stream, does not become complete while a publisher of state that has answered is heard, and has yet to be admitted or to name its topics. `waiting_for` names it.

**Test.** `a_new_watch_is_not_complete_while_a_publisher_that_has_answered_is_naming_its_topics` in `scenes/liveness.rs`.

**Cost.** A publisher that answers once, goes deaf before its names are fetched and is still heard holds up such a watch until it hears again, or `forget`. So does one whose wanted names do not fit the table.

**Attacked by someone else:** The case that showed it was run again on real processes, with 2,000 to 20,000 topics, and no watch was complete too early. Nothing new was tried.
