# A snapshot was fetched at a crawl over a wide path whose delay swings

Status: fixed

**How it showed.** On the fake clock, with up to 40 ms of jitter and no limit to the path's speed, a desk had 253 keys of 1,000 after 10 s.

**Cause.** Jitter reads as a queue, and cuts the lease to its floor. That was a multiple of the feed's rate, and a snapshot, or a feed that has gone quiet, has none.

**Fix.** Where delay has been seen to swing by itself, the floor also counts the rate at which the debt expires.

**Test.** `a_snapshot_comes_in_good_time_over_a_wide_path_whose_delay_swings`, in `lineside-state`.
