# Without the key, a few recorded heartbeats a second kept new watches from ever being complete

Status: fixed

**How it showed.** The heartbeats of three dead lives of any publisher of state, played in turn to a desk that had not heard them,
kept it from `Synced` for as long as they were played. `lineside get` timed out.

**Cause.** Each publisher that is heard and has not named its topics may hold a watch for a second. One that never answers is forgotten
after 400 ms, and had a new second each time it came.

**Fix.** The second is for all strangers together, from when nothing else holds the watch. Any that was heard by then has had all of its own.

**Test.** `recordings::recorded_heartbeats_do_not_keep_a_watch_from_being_complete`, in `lineside-state`. It is complete after about 1.1 s.

**Attacked by someone else:** a watch that expects nobody becomes complete, but [is not fresh](a-recording-greys-a-screen.md).
