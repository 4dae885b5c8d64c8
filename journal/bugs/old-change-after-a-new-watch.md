# After `unwatch` and `watch`, an old change is called live

Status: fixed

**How it showed.** An application changed its watches while catching up. `get` gave a signal as clear and live that had been at danger for 5 s.

**Cause.** Messages that the old watch was owed stayed in the inbox. A topic's first change was taken as the start of the new watch's stream, whose lag counts only from when it began.

**Fix.** A first change begins a stream only if some watch that selects it is older than the change. Otherwise a snapshot serves.

**Test.** `changes_that_were_waiting_when_a_watch_was_begun_again_are_not_called_live`.

**Attacked by someone else:** In 150 random fake-clock scenes, with pauses, cuts, deaf publishers, new topics, slow screens and watches begun again, no value that had been replaced for 300 ms was called live.
