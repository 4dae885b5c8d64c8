# A slow durable desk gives a `Loss` for an epoch that it is about to read

Status: fixed

**Found by** the history simulation, in seed 301748 of `the_rules_hold_in_wider_worlds`.

**How it showed.** An epoch began, closed and left while the desk was still reading its predecessor's history. It got a notice for `>`, with no fault.

**Cause.** An epoch that had gone was named if the visit under way had not met it, though it was born after that began.

**Fix.** One that is younger than every publisher in the visit waits for the next.

**Test.** `they_hold_in_the_wider_worlds_that_once_broke_them`.

**Cost.** None.
