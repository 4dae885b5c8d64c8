# Ctrl-C made `sub --bookmark | pub` repeat messages

Status: fixed

**Found by:** an outside test of the fixes to the commands.

**How it showed.** In four stops at 4,000 messages a second, about 1,100 crossed twice, with exit codes of 0 (real).

**Cause.** [An earlier fix](ctrl-c-makes-a-bookmarked-bridge-skip-messages.md) had `pub` close the pipe at once. `sub`'s next write failed, so it made no last save.

**Fix.** If its input has had a line in `sub`'s form, `pub` reads on until the pipe ends, for a second longer than `sub` may take to stop. Only then does it let go of the pipe as before. Other sources are not waited for, so their successors can still start at once.

**Test.** `ctrl_c_publishes_what_sub_writes_until_it_ends_even_under_a_wrapper`.

**Cost.** If only `pub` is stopped, it begins to close 3 s later. A successor that starts within that time is its twin. That case, and `--rate`, can still repeat what came since the last save.
