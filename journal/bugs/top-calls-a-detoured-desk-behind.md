# `top` shows a desk without multicast as ever further behind

Status: fixed

**Found by:** `make test-networks`, whose `pim-down` failed on real processes.

**How it showed.** `top` said `BEHIND` by 5.9 s, and not `DETOURED`, of a desk whose messages were all prompt. Such desks would come first among the worst, and hide those that are late.

**Cause.** [A fix](top-misses-a-hung-publisher.md) put the desk's worst lag in its reports, with its doubt whether a new publisher could be heard, which grows for as long as multicast is missing.

**Fix.** That doubt is left out while the lack of multicast is reported. The application is told `Behind` of `>` as before.

**Test.** `top_shows_a_desk_without_multicast_as_detoured_for_as_long_as_that_lasts`, in `operators/top.rs`.

**Cost.** None.

**Attacked by someone else:** On real processes `top` said `DETOURED` with no multicast, `BEHIND` while one of the desk's feeds was also stopped, and then `DETOURED` and `OK` as each was mended (one run). Before the fix it said `BEHIND` until multicast was back.
