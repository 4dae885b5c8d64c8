# One healthy program hid a silent one of the same desk

Status: fixed

**Found by:** an outside test of a working shift.

**How it showed.** `desks --expect` gave 0 while one of two programs with one `desk_name` had hung.

**Cause.** Any live listener of the name counted. A crashed program stays listed for ten minutes, so counting every silent one would have raised a false alarm after each restart.

**Fix.** A publisher drops a silent listener when a namesake that was first heard later, and wants one of the same streams, takes its place. Each can replace only one. Any silent listener that is left gives 1.

**Test.** `a_silent_program_is_not_hidden_by_another_of_its_desk_but_only_by_its_successor`.

**Cost.** Publishers of 51845137 keep the old entry, so `desks` gives 1 for ten minutes after a crash and restart. After ten minutes, a silent program is still forgotten.
