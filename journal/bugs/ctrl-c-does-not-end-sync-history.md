# Ctrl-C does not end Python's `sync_history`

Status: fixed

**Found by:** an outside test of the clients, on real processes.

**How it showed.** With a full disk, the signal did nothing for the whole timeout. Java's `syncHistory` ignored an interrupt too.

**Cause.** It was one native wait.

**Fix.** The wait asks every 50 ms whether it has been interrupted.

**Test.** `test_ctrl_c_ends_a_wait_for_a_full_disk`. Java's has no test of its own.

**Cost.** None was seen.
