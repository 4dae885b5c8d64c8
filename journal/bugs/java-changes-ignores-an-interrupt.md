# In Java, a loop over a busy map's changes cannot be interrupted

Status: fixed

**Found by:** a tester of the clients, on real processes.

**How it showed.** A screen that drew for 33 ms after each `LiveMap.changes` still ran 4 s after `interrupt()`.

**Cause.** Only its sleep looked at the flag, and it never slept.

**Fix.** It looks first.

**Test.** `anInterruptEndsALoopOverAMapThatAlwaysHasChanges`.

**Cost.** None.

**Attacked by someone else:** On real processes the loop ended, on a busy map and on a quiet one (one run).
