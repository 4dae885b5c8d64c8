# On a lossy path, a desk that polls six times a second is now and then over a second behind

Status: fixed

**Ended by** [the standby thread](../standby-thread.md). What follows is from before it.

**Found by:** `a_desk_that_polls_five_times_a_second_catches_up`, when a change to the lease gave it another draw.

**How it showed.** On the fake clock, at 10% loss, with a publisher that runs in fits. In about 3 draws of 100 the desk ended over a second behind. It lost nothing.

**Cause.** Each hole waited a poll for lanes that had forgotten it by then. Each lost fetch or answer then cost another.

**Fix.** A desk that sleeps for over half of a lane's memory fetches its holes at once, and one that sleeps at all sends each fetch twice.

**Test.** That one. The gain is small: in 120 draws the median lag fell from 0.64 to 0.56 s, and the worst from 1.29 to 1.12 s. What is left is [the poll that each lost answer costs](desk-that-polls-once-a-second.md).

**Cost.** Twice the fetches from such desks.
