# `max_age` delivers a member's backlog

Status: fixed

**Found by:** an outside test of members and keyed state.

**How it showed.** 297 messages that were 5 s old came with ages of 1 ms.

**Cause.** A message was as old as its copy.

**Fix.** Under `max_age`, a copy from a member that is not level is dated by the last heartbeat from before its position. It is never dated before the topic's latest subscription, which would put it under an earlier one's limit. If that leaves it seeming young, it is named `TooOld` at once.

**Test.** `max_age_lets_through_no_backlog_of_a_member_that_is_not_level`, `a_new_subscription_with_max_age_is_given_no_backlog`.

**Cost.** A lone member's messages are `TooOld` until a heartbeat shows it level.
