# A desk that is behind its socket neither fetches nor names a new publisher's first messages

Status: fixed

**How it showed.** `a_watcher_that_is_slow_over_one_feed_still_finds_another` failed every time on a busy machine. A slow watcher found a new publisher 14 s after its start, and had its snapshot at once, but waited for its first change for a minute.

**Cause.** A heartbeat that is older than the publisher's first answer was ignored, as a recording should be. But a desk that is behind its socket reads no other for a long time.
So it did not learn that a message was missing. That left the window unfetched, and its notice came only when the desk had read on by a whole window.

**Fix.** What stays true is now taken from any heartbeat: how many topics and messages there were, and that the state was complete.
Until it reads a recent one, a desk goes by its own clock for what has left the window, as it does in a silence, but only for messages from before the first answer. Those cannot be waiting in its socket.

**Tests.** `a_desk_that_is_behind_its_socket_settles_what_old_heartbeats_tell_of`, and `a_watcher_that_is_slow_over_one_feed_still_finds_another`.
