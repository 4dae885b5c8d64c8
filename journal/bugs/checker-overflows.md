# The checker panics at a paused desk that holds no topic

Status: fixed

**How it showed.** With overflow checks on, 8 small seeds of 20,000 ended in a panic of the checker. Where it did not panic, it took that desk's socket to have been full from the start of the run, and so allowed 12 s to get over a cut that needs 1.

**Cause.** The sum of no rates is minus zero. The time that the socket takes to fill, which is divided by it, came out as minus infinity.

**Fix.** A socket into which nothing comes never fills.

**Tests.** `a_paused_desk_that_holds_no_topic_can_be_judged` and `a_pause_of_a_desk_that_has_dropped_every_topic_changes_nothing_before_it`.

**Attacked by someone else:** the first fix made the sum saturate, which ended the panic and kept the wrong answer. The fix above replaced it.
That one was read for overflow at tiny rates, which `nanos` bounds, and its second test fails without it.
