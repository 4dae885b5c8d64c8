# A member with many jumps costs messages that it has

Status: fixed

**Found by:** an outside test of members and keyed state.

**How it showed.** After a cut of 5 s a desk gave up 18,457 of 39,960 messages. Two members that each missed a different 1% brought 3,120 false notices.

**Cause.** A pledge has the last 8 spans, a desk kept only the last pledge, and it took the numbers before the first span for missed.

**Fix.** A desk keeps the spans of earlier pledges, and gives up nothing before the first span until the member's stream has been read past it. A member sends a heartbeat early after every fourth span.

**Test.** `a_cut_desk_gets_all_that_a_member_with_many_jumps_has`, `members_that_keep_missing_different_events_bring_no_notice`.

**Cost.** A member that keeps jumping sends up to 125 heartbeats a second. Spans that a desk never hears still bring notices that may name no message.
