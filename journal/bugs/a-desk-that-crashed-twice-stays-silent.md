# A desk that crashed twice stayed silent in `desks`

Status: fixed

**Found by:** an outside test of the fixes to the commands.

**How it showed.** After two crashes 1.5 s apart, `desks --expect` gave 1 for ten minutes, for 5 of 6 healthy desks (real).

**Cause.** The first silent program was replaced by the later one with the lowest address. If that was the third, nothing was left to replace the second.

**Fix.** A silent program is replaced by the first that began after it, even if that has fallen silent too.

**Test.** `a_desk_that_crashed_twice_leaves_no_silent_listener_whatever_its_ports`.

**Cost.** None.
