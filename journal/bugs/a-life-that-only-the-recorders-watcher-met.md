# A life that only the recorder's watcher met ends wrongly

Status: fixed

**Found by:** the random histories of `replay --onto` (seed 5073), and reading.

**How it showed.** `record` gave 0 though such a life had crashed, and `replay --onto` played a crash though it had closed.

**Cause.** Loss notices came only from the recorder's subscriber, and a watcher's updates are the same for both ends.

**Fix.** The watcher counts its losses. If it counts one as a life ends that the subscriber has not met, `record` writes the open notice. A replay closes such a life unless it has that notice.

**Test.** `a_life_that_only_the_recorders_watcher_met_ends_with_no_notice` and `…_has_a_notice_if_it_crashed`.
