# One wrong number in a member's history hid the feed from new durable desks

Status: fixed

**Found by:** an outside test of the operator's tools.

**How it showed.** A member published number 100,001 by mistake, and was restarted rightly. Desks that started later got none of 100 live messages, with no notice.

**Cause.** The position at a time was the highest that any process of the run had reached by then.

**Fix.** For a time in its own life, a process answers from what it has published itself.

**Test.** `a_wrong_number_in_an_earlier_process_does_not_move_the_present_position`.

**Cost.** None.
