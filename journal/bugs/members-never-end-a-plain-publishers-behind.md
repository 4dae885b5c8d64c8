# Members never end the `Behind` of a plain publisher of their feed's name

Status: fixed

**Found by:** an outside test of the core.

**How it showed.** The topic stayed `Behind` for good while all its messages came.

**Cause.** Its stale topics were released only by an epoch of the same name, and a member's name is `feed/a`.

**Fix.** A live member releases those of its feed's name too.

**Test.** `a_member_ends_the_warning_for_a_plain_publisher_of_its_feeds_name_that_closed_without_its_source`.

**Cost.** None was seen.
