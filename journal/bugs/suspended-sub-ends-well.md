# A suspended `sub` that is ended gives 0 without the messages that wait for it

Status: fixed

**Found by:** a tester of the operator's tools, on real processes.

**How it showed.** `sub` was stopped with Ctrl-Z, a publisher began and sent 100 messages, and `kill %1` ended `sub`. It printed none and gave 0, 10 times of 10.

**Cause.** The signal ended the poll before any read. With no publisher known there was no lag, so nothing seemed to be owed.

**Fix.** With no other lag, the time since the sockets were last read counts as one.

**Test.** `a_suspended_sub_that_is_ended_first_reads_what_came_meanwhile`.

**Cost.** None.

**Attacked by someone else:** `sub` and `record` were suspended and ended in seven settings, with multicast and with `peers`, on real processes at 8ee4236. They had everything or gave 3, except with `peers` for a publisher that had come and gone meanwhile, which is a stated limit.
