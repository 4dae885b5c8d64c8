# A killed twin keeps its topics behind for hours

Status: fixed

**How it showed.** Two processes ran under one name, and one was killed. An hour later it had no open notice, and the survivor's topics were still `Behind` (fake clock).

**Cause.** Twins never replaced each other.

**Fix.** A twin ends once it has been unheard for a window, and the other has been heard all that time. It can still come back.

**Test.** `a_twin_that_is_killed_ends_and_leaves_the_survivors_topics_current`, in `scenarios/epochs.rs`.
