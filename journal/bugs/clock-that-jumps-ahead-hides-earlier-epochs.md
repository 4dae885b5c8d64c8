# A clock that jumps ahead before a close hides earlier epochs

Status: fixed

**Found by** an outside test of the fixes to histories. It was never released.

**How it showed.** A publisher's clock jumped an hour ahead, and was put right before the next start. Desks got 100 of 150 messages, with no notice.

**Cause.** The next start took the last reading for the true one, and was born after it. By its clock, the epochs before the jump were an hour old.

**Fix.** A correction moves no process's times past the next birth, so it never moves the present one.

**Test.** `a_clock_that_jumped_ahead_by_mistake_makes_no_earlier_epoch_seem_older`. The test of a slow clock now gives the next start the right time, as its name says.

**Cost.** None known.
