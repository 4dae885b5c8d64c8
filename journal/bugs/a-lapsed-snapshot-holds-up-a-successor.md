# A watcher that loses changes while it fetches a snapshot ignores a clean restart for 9 s

Status: fixed

**Found by:** a tester of the core, on real processes.

**How it showed.** A map was cut off for 11.5 s during its first snapshot, while its publisher closed and a successor became complete. It then had nothing for 9 s, in 4 runs of 4, and said so.

**Cause.** The loss ended the join, but the subscriber was never told to give up the snapshot, and a life cannot end while one is wanted.

**Fix.** A stream withdraws its wish once it may not fetch.

**Test.** `a_snapshot_that_was_given_up_for_a_loss_does_not_hold_up_the_next_life`, in `lineside-state`'s `scenes/snapshots.rs`.

**Cost.** None.

**Attacked by someone else:** On real processes, the map of the case that showed it had the new life 0.2 s after the cut (one run). Nothing else was tried.
