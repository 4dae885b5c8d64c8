# `TooOld` names a young hole that follows an old one

Status: partly fixed

**Found by:** the swarm with `--retiring` (seed 508612, counted from 4 x 10^15).

**How it showed.** Through 90% loss, a desk with a `max_age` of 476 ms gave up a hole whose first message was 374 ms old (simulated).

**Cause.** A hole is dated by the message before it. If that was itself given up unseen, the next hole inherited the earlier hole's date, and went after one short try.

**Fix.** A hole that directly follows a `TooOld` notice counts as no older than that notice.

**Tests.** `a_young_hole_is_not_given_up_because_the_hole_before_it_was` and `young_messages_are_not_named_too_old_after_heavy_loss`.

**Cost.** Such a hole can hold its stream for a whole `max_age`, where it was a quarter.

**What is left.** In 1 fresh world of 64,000 (seed 1015273), every hello to a new life waited some 200 ms in a queue on the way to the publisher. Ages err by that delay, so messages of 112 ms passed for 304.
A desk gets the same datagrams if the answers and messages waited instead, and then they are too old to hand over. The checker allows only for a round trip with empty queues, and has not been changed.
`young_messages_are_not_named_too_old_if_every_hello_has_waited` is expected to fail.
