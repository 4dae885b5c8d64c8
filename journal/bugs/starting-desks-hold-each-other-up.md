# Desks that start one after another keep each other from their state

Status: partly fixed

**How it showed.** A changing topic of 3 MB, and a new desk each second on its own link of 10 Mbit/s. Each needs 3.5 s alone. From the fifth on, none got the state until desks stopped starting: up to 42 s on real processes.

**Cause.** Each was offered a different snapshot, but congested desks counted as a crowd whatever they lacked. All the snapshots went on one shadow, at the speed of one lease, and each expired unfinished.

**Fix.** Only desks that lack the same snapshot are a crowd. That alone passed on the fake clock and not on real processes, so there was a second way in: desks that
all missed a few changes were a crowd, and took their snapshots to the shadow with them. Now a desk that mostly lacks snapshots of its own is in no crowd. A snapshot that expires no longer loses what was fetched of it.

Several true crowds, each on its own snapshot, still took the topic's shadow one after another, so the last of eight waited for all. Now a crowd that has to wait moves to the latest snapshot, keeping what it has had.
Those that wait thus become one crowd, and the shadow takes on no later snapshot while it owes some of an earlier.

**Left.** A crowd still waits for the one that is being served: under 5 s at worst, where the first takes 3.2 s (fake clock, 2 MB, 10 Mbit/s).
To serve both at once takes a copy for each desk, over a link that they may share. Nor can one crowd use the end of another's snapshot and the beginning of its own, since keys move towards the end.

**Test.** `desks_that_start_one_after_another_do_not_keep_each_other_from_their_snapshots`, `desks_that_lack_the_same_changes_do_not_share_their_different_snapshots`, `a_crowd_waits_for_one_other_at_most_however_many_snapshots_are_wanted`. `crowds_that_fetch_different_snapshots_do_not_wait_for_each_other` allows 5 s, and has passed since [leases changed](leases-fill-a-link-between-them.md).

**Cost.** One or two desks behind a shared link get a copy each of their different snapshots. A desk that waits asks its publisher ten times a second for a later one.
