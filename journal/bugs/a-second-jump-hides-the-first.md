# A member's second jump hides the first

Status: fixed

**Found by:** an outside test of members and keyed state.

**How it showed.** Ten missed numbers had no notice, 10 times in 10 with `max_rate`.

**Cause.** The empty span of the first jump was dropped, and the pledge for an earlier time stretched the span before it to that position.

**Fix.** That pledge never lengthens a span. It states an empty one.

**Test.** `a_pledge_for_before_a_second_jump_claims_nothing_of_the_first`.

**Cost.** None was seen.
