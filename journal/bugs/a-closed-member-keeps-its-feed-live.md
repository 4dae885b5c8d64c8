# A closed member keeps its feed live

Status: fixed

**Found by:** an outside test of members and keyed state.

**How it showed.** Clear was live for 5 s after it had become danger, for the rest of the closed member's `alive_within`.

**Cause.** `close` kept the lease, and a lingering member's heartbeats still vouched. So did those of a member that was known to trail.

**Fix.** A desk takes no voucher from a closed pledge, or from one that lacks what had been announced 250 ms before it.

**Test.** `a_closed_member_keeps_no_value_live`, `a_member_that_is_known_to_trail_keeps_no_value_live_once_the_other_has_died`.

**Cost.** A feed is `Behind` 250 ms after its last member closes, as documented.
