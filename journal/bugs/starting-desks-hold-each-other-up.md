# Desks that start one after another keep each other from their state

Status: partly fixed

**How it showed.** A changing topic of 3 MB, and a new desk each second on its own link of 10 Mbit/s. Each needs 3.5 s alone. From the fifth on, none got the state until desks stopped starting: up to 42 s on real processes.

**Cause.** Each was offered a different snapshot, but congested desks counted as a crowd whatever they lacked. All the snapshots went on one shadow, at the speed of one lease, and each expired unfinished.

**Fix.** Only desks that lack the same snapshot are a crowd. That alone passed on the fake clock and not on real processes, so there was a second way in: desks that
all missed a few changes were a crowd, and took their snapshots to the shadow with them. Now a desk that mostly lacks snapshots of its own is in no crowd. A snapshot that expires no longer loses what was fetched of it.

**Left.** Several true crowds, each on its own snapshot, still share the topic's shadow. They all finish, but with 20 MB, 100 Mbit/s and a start every 200 ms the worst of 25 desks takes 15 s and the first 2.8 s (fake clock).
Neither cure was taken. Holding back a new snapshot while a crowd fetches the last makes a quick desk wait for slow ones. Sending later crowds a copy each multiplies the load on a link that they share.

**Test.** `desks_that_start_one_after_another_do_not_keep_each_other_from_their_snapshots`, `desks_that_lack_the_same_changes_do_not_share_their_different_snapshots`. What is left: `crowds_that_fetch_different_snapshots_do_not_wait_for_each_other`, which is expected to fail.

**Cost.** One or two desks behind a shared link get a copy each of their different snapshots.
