# Sick desks in another rack stop a crowd from catching up

Status: partly fixed

**How it showed.** Simulated, with wide links: six desks were cut off for 8 s, and could have caught up in half a second. With four bad ports elsewhere, each in turn, they lost most of what they had missed.
The mend for sick desks that cost their neighbours had caused this.

**Cause.** A desk with old holes makes backlogs wait for a quarter of a window, and one after another they made that for good. A desk that had nearly paid its backlog also passed for a healthy one with old holes.

**Fix.** Backlogs that must wait go on for 100 ms in each 400, which on a wide path is enough. What is left of a backlog gives no right of way.

**Test.** `sick_desks_elsewhere_do_not_starve_a_crowd_on_wide_links`.

**Left.** On ports with three times the room that they need, the respites are too short, and the same crowd still loses over half of what it missed (`sick_desks_elsewhere_do_not_starve_a_crowd_on_narrow_ports`, expected to fail).

**Attacked by someone else:** with lone desks and crowds, on wide, lossy, disordered and narrow paths. All lose nothing but the crowd on narrow ports.
