# One desk that asked for everything, again and again, drew 2 Gbit/s

Status: fixed

**How it showed.** On the fake clock, 500 fetches in a second drew 250,762 packets from a feed of 5,000 a second: all that a publisher allows for catching up, for all desks.

**Cause.** The rate limiter prices the reading of a fetch, and not its answer. Nothing bounded a lease.

**Fix.** A desk can lack only the window, and what is published meanwhile. So each address has a ration of twice the window, refilled at twice the feed's rate or
10 MB/s. When that is spent, its lease is the refill. A desk may pay a debt as fast as it likes, and meets the ration only if it needs everything more than twice.

**Tests.** `one_desk_that_asks_for_everything_...` and `nor_does_it_get_more_by_asking_in_fits`, in `scenarios/floods.rs`.

**What it does not do.** On a busy feed twice the rate is more than a twentieth of the publisher's time, and a desk that is off the lanes needs that. Shadows are not charged to anyone: they take a crowd.
