# A desk that is behind its socket ignores every heartbeat

Status: fixed

**How it showed.** With a backlog of over a second, a lost last message was neither fetched nor named, a topic whose name was lost was never found, and one close in a hundred was missed for good.

**Cause.** A heartbeat was dropped as old news if it was 20 ms older than the last welcome. Welcomes come each second by the other socket, and overtake the backlog.

**Fix.** A heartbeat is measured only against other heartbeats and the first welcome, before which it could be a recording. One that tells of a close is taken even then.

**Test.** In `scenarios/silence.rs`: the three `a_desk_that_stays_two_seconds_behind_…`.

**Attacked by someone else:** multicast 0.5 to 8 s later than unicast, with a lost last message, a lost name and a close. All came.
