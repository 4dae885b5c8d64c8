# A watcher is told that it lost changes, when it only lacks part of a snapshot

Status: fixed

**Found by:** another draw of the swarm's seed 1048000001005813 (`--state`), in the simulator.

**How it showed.** A desk started behind 90% loss, with a window of 0.5 s. It got an `Expired` notice for messages 1 and 2 of a state topic, and then change 9, which the judge called a silent gap. The watch threw its snapshot away and began again. No map was wrong.

**Cause.** While a desk's first welcome is ahead of every heartbeat that it has read, it gives up on messages by their stamps. It did so on streams of snapshots too, which have their topic's name and are kept longer than the window.

**Fix.** Stamps expire nothing of a snapshot. It expires whole, at the time that its offer states, with no notice.

**Test.** `a_snapshot_that_is_older_than_the_window_is_not_reported_lost` in `lineside-state/tests/scenes/snapshots.rs`.

**Cost.** None.
