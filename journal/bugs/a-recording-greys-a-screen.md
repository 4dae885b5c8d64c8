# Without the key, recorded heartbeats make a sound screen look stale

Status: a limit

**How it showed.** On the fake clock. While the heartbeats of dead lives are played to a desk that never heard them, a watch with a wildcard that expects nobody is not fresh,
and a subscriber with a wildcard is `Behind` on `>`. A recording was to change no desk's events. No message is lost or forged.

**Cause.** It came with the mends for [a publisher that is heard and cannot be asked](heard-and-never-admitted.md), whose topics used to pass for current. That was the worse bug.

**What no bus can mend.** Take two runs. In one, a publisher whose port takes nothing in declares a watched topic and publishes on it. In the other, all that it sent in such a run last year is played, with the same timing.
Nothing that it sends can depend on what another process has chosen, since it hears none. So every desk and every other publisher reads the same bytes at the same times in both runs, and must do the same.
In the first the screen lacks live messages and must say so, so it says so in the second. Only a clock that all hosts trust could tell them apart, and the bus has none.
The harm is the least that this allows: it ends with the playing, a watch that lists its publishers is not affected, and a new key makes old recordings useless.

**Test.** `nor_do_they_keep_a_watch_that_expects_nobody_from_being_fresh`, in `lineside-state`, which is expected to fail. `under_a_key_recorded_heartbeats_do_not_keep_a_watch_that_expects_nobody_from_being_complete` shows that the watch stays complete.

**Checked by someone else:** the argument holds, as long as the bus trusts no wall clock and such a publisher must not pass for current. No fix is left within those. That the harm ends with the playing is true only under a key:
with none, such a watch [then waits for that publisher](a-watch-ignores-a-nameless-life.md).

**Closed as a limit.** Heartbeats under a key now carry a date, but it cannot end this: a deaf publisher whose clock is slow sends the same bytes, and its topics must not pass for current. The expected failure is replaced by a test of the most that is possible, `recorded_heartbeats_grey_only_a_watch_that_expects_nobody_and_only_while_they_are_played`.

**The argument and the new test, checked by someone who wrote neither.** Sound. The new test wants a watch that names its publisher never stale, and any other fresh again within half a second of the last heartbeat. It also fails if that one is fresh too soon. That is the most.
docs/security.md states the limit, and no longer calls it a bug.
