# A desk that was already fetching got a burst at a twentieth of its speed

Status: fixed

**How it showed.** On the ration alone: a desk fetched each byte of a growing window once, at 200 MB/s. After 15 MB it was held to 10 MB/s.
A large snapshot, or a day's timetable, makes a window grow so.

**Cause.** [The ration](one-desk-draws-two-gigabits.md) was twice the window as it was at the desk's first fetch, and what came afterwards was earned over ten seconds.

**Fix.** When the window grows faster than that, the ration grows with it.

**Test.** `a_desk_that_began_to_fetch_before_a_burst_may_have_it_at_full_speed`.

**Cost.** On a feed that comes in bursts, a greedy address may draw up to four times its mean rate.

**Attacked by someone else:** Real processes on busy cores, at 3% loss with a stock buffer. A desk that had had 3 s of a thin feed got a burst of 60 MB in 1.4 and 2.7 s (two runs).
