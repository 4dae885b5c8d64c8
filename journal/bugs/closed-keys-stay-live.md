# The keys of a publisher that has closed stay live while it lingers

Status: fixed

**How it showed.** A desk had a backlog on one topic of a closed life. Three seconds after the next life set a signal to danger, `get` gave it as clear and live, and the watch was complete.

**Cause.** A closed epoch ends only when the desk has all of it. Until then its heartbeats kept its quiet topics fresh, and the state layer never asked whether it had closed.

**Fix.** State is stale, and its publisher is not vouched for, as soon as the close is heard. In case that is lost, state is also no younger than its last change or the last heartbeat
that said the life was open. Of twins, an open one is followed before a closed one.

**Test.** `the_keys_of_a_publisher_that_has_closed_are_not_live_while_it_lingers`, `a_close_makes_a_watch_incomplete_and_its_keys_not_live_as_soon_as_it_is_heard`, and `storms`, which counts a life as over when it closes.

**Attacked by someone else:** closes with up to 200 MB still unsent on another topic, and 400 fresh seeds of `storms`, left no key live for too long.
