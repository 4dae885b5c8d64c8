# `top` says "43 detoured" of 100, and `ls` counts a paused desk as none

Status: fixed

**Found by:** a tester of the operator's tools, on real processes.

**How it showed.** With 100 desks on unicast, `top` and `doctor` gave 43 as the total. A publisher whose desks were paused showed 0 in `DESKS`.

**Cause.** A status names only the desks that fit in one datagram, and they were counted as if they were all. A publisher counts only those that report.

**Fix.** When a publisher has more desks than it named, the headline says of how many it speaks, findings say "at least", and the JSON has `leaves_desks_out`. `DESKS` shows the silent beside the rest, as does `silent_desks`.

**Test.** `top_does_not_give_the_desks_that_fit_in_a_status_as_all` and `ls_does_not_take_a_paused_desk_for_none`.

**Cost.** None. The figures are bounds, and are not exact: that would take every desk's address from every publisher.
