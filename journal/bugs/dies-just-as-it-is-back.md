# A life that dies just as it comes back leaves its last messages unnamed

Status: fixed

**Found by:** the random model (seed 13003796).

**How it showed.** A publisher that had been taken for dead was told as `Back`, published, and crashed. The desk had neither that message nor another open notice.

**Cause.** `Back` withdraws the open notices, but a stream took its own to stand until a heartbeat listed it. The life was let back in between two heartbeats, and sent no more.

**Fix.** `Back` withdraws them in the streams too.

**Test.** `a_replaced_epoch_that_dies_just_as_it_is_back_has_its_open_notice_again`.

**Attacked by someone else:** only by 42 random runs of real processes, with restarts, twins, cuts, delays and rewinds around each close. No gap went unnamed, but none was aimed at the moment between two heartbeats.
