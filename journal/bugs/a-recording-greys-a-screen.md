# Without the key, recorded heartbeats make a sound screen look stale

Status: open

**How it showed.** On the fake clock. While the heartbeats of dead lives are played to a desk that never heard them, a watch with a wildcard that expects nobody is not fresh,
and a subscriber with a wildcard is `Behind` on `>`. A recording was to change no desk's events. No message is lost or forged.

**Cause.** It came with the mends for [a publisher that is heard and cannot be asked](heard-and-never-admitted.md), whose topics used to pass for current. That was the worse bug.

**Why it stays.** A living publisher that cannot hear the desk sends the same bytes as its recording does. Only a clock that all hosts trust could tell them apart, and the bus has none.
Other publishers are no help: one whose port takes nothing in answers none of them either, and its messages are really being missed.
A watch that lists its publishers is not affected, and a new key makes old recordings useless.

**Test.** `nor_do_they_keep_a_watch_that_expects_nobody_from_being_fresh`, in `lineside-state`, which is expected to fail.
