# `doctor` blames a switch for a desk with `peers`

Status: fixed

**Found by** an outside test of the operator's tools: 6 runs of 8, behind a line that was 60% full.

**How it showed.** A desk that had never had multicast reported silent lanes, so `top` and `doctor` failed the check of the switch's table.

**Cause.** A congested desk is sent only heartbeats, and fetches the rest. Its lanes then looked like those that a switch has forgotten.

**Fix.** Lanes are judged only once some of that publisher's multicast has come.

**Test.** `a_desk_that_never_had_multicast_blames_no_switch_when_its_copies_of_lanes_stay_away`. It costs nothing.
