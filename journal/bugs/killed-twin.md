# A killed twin keeps its topics behind for hours

Status: fixed

**How it showed.** Two processes ran under one name, and one was killed. An hour later it had no open notice, and the survivor's topics were still `Behind` (fake clock).

**Cause.** Twins never replaced each other.

**Fix.** A twin ends once it has been unheard for a window, and the other has been heard all that time. It can still come back.

**Test.** `a_twin_that_is_killed_ends_and_leaves_the_survivors_topics_current`, in `scenarios/epochs.rs`.

**Attacked by someone else:** In the random model, one world in 4,800 had a twin that was only cut off, and stayed so until it closed. A subscription that was made after it had been ended was told nothing of it. The desk gets the same datagrams as if it had died.
