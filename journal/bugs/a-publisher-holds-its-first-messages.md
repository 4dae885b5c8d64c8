# A publisher holds its first messages for up to 3 s

Status: fixed.

**Found by:** runs of 540 real desks on one machine.

**How it showed.** Every desk froze for 1 to 2.6 s as the load began.

**Cause.** A low-rate feed waited for a crowd to join its lanes, for 30 times the longest that any request had waited for the publisher.

**Fix.** The wait is deleted.

**Test.** `the_first_messages_do_not_wait_for_a_starved_crowd`, in `crates/lineside-proto/tests/scenarios/openings.rs`.

**Cost.** On cores that are full, [the start can take longer](../first-messages.md).
