# The checker panics at a paused desk that holds no topic

Status: fixed

**How it showed.** With overflow checks on, 8 small seeds of 20,000 ended in a panic of the checker. A release build took that desk's socket to be full at once.

**Cause.** The time that its socket takes to fill is infinite, and was added to the start of the pause.

**Fix.** The sum saturates.

**Test.** `a_paused_desk_that_holds_no_topic_can_be_judged`.

**Attacked by someone else:** the fix was undone, and its test failed. Nothing else was found.
