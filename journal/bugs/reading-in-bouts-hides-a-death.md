# A desk that reads in bouts never finds out that a publisher has died

Status: fixed

**How it showed.** An application emptied its socket five times a second, of more than one batch each time. A publisher was killed, and `Silent` never came. Nor would its gaps have expired, or copies have been asked for.

**Cause.** Silence is counted at a review, and only if nothing lies unread. The review was always overdue when a bout began, so it ran after the first batch, and never after the last.

**Fix.** When 200 ms have been read and a review could not count them, the next runs as soon as the sockets are empty.

**Test.** `a_desk_whose_socket_overflows_before_every_poll_still_finds_out_that_a_publisher_has_died`, in `scenarios/silence.rs`.

**Attacked by someone else:** breaks of 120 to 1,100 ms at two rates. The death was always found, but [after up to 35 s](overflow-delays-an-open-notice.md).
