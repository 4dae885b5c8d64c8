# `max_age` delivers a member's backlog

Status: fixed

**Found by:** an outside test of members and keyed state.

**How it showed.** 297 messages that were 5 s old came with ages of 1 ms.

**Cause.** A message was as old as its copy.

**Fix.** Under `max_age`, a copy from a member that is not level is dated by the last heartbeat from before its position.

**Test.** `max_age_lets_through_no_backlog_of_a_member_that_is_not_level`.

**Cost.** A lone member's messages are `TooOld` until a heartbeat shows it level. No copy is dated before the topic's latest subscription, so a backlog still passes in that subscription's first `max_age`. That is a known issue. The cure is for the merge to give the notice itself.
