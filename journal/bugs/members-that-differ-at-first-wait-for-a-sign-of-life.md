# A member whose first messages differ waits for the other's next sign of life

Status: fixed

**Found by:** the command line's `a_keyed_feed_on_two_lans_loses_a_lan_and_each_member_in_turn_but_no_number`, which hung after the merge was rewritten. It was never released.

**Cause.** A topic whose messages differed from those delivered might be a later life of the name, so it waited for the other member's next `alive`, which never came.

**Fix.** A level member that was there when the life last advanced joins it at once.
