# Sick desks in another rack stop a crowd from catching up

Status: fixed

**How it showed.** Simulated, with wide links: six desks were cut off for 8 s, and could have caught up in half a second. With four bad ports elsewhere, each in turn, they lost most of what they had missed.
The mend for sick desks that cost their neighbours had caused this.

**Cause.** A desk with old holes makes backlogs wait for a quarter of a window, and one after another they made that for good. A desk that had nearly paid its backlog also passed for a healthy one with old holes.

**Fix.** Backlogs that must wait go on for 100 ms in each 400, which on a wide path is enough. What is left of a backlog gives no right of way.

**Test.** `sick_desks_elsewhere_do_not_starve_a_crowd_on_wide_links`.

**Later.** On ports with three times the room that they need, the same crowd still lost messages in 21 draws of 24, since each new sick desk had 600 ms to show that waiting did not cure it.
Once one has shown that, desks that lose as heavily get no right of way for a quarter of the window. None of those draws now loses (`sick_desks_elsewhere_do_not_starve_a_crowd_on_narrow_ports`). The cost: a healthy desk that lags meanwhile is protected only by the leases.

**Attacked by someone else:** with lone desks and crowds, on wide, lossy, disordered and narrow paths. All lose nothing but the crowd on narrow ports.
