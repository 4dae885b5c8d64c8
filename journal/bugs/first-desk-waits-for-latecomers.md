# A desk that fetches a quiet topic's snapshot waits for those that start after it

Status: partly fixed

**How it showed.** A state of 2 MB that does not change, and a new desk every half second, each on its own link of 10 Mbit/s. The first was in step after 8 to 9 s, where 2.5 s would do (fake clock).

**Cause.** For half a window they are all offered one snapshot, and are a crowd. A shadow sends a stream's oldest backlog first, so it started again for each newcomer. That order saves messages from the window's edge, but a snapshot expires whole.

**Fix.** A shadow goes round a snapshot. It takes on nothing for a member whose widest hole is far behind what it owes. That member holds the end as it passes, and then has the beginning.
The holes that loss leaves are not a member's widest, and are filled at once. A desk that holds most of what is left no longer moves to a later snapshot, which would drop that.
Over 15 fresh seeds of twelve desks (fake clock), the first took at most 3.0 s and the slowest 4.6 s, where it was 9.0 s. With 2% loss they took 3.6 s and 6.7 s, where it was 9.4 s.

**Test.** `desks_that_start_later_do_not_keep_the_first_from_a_snapshot_that_they_share`, in `lineside-state`.

**Cost, and what is left.** A latecomer that cannot keep the end, because `held_bytes` is too small or the snapshot expires first, now waits for those that are ahead.
With 12 MB, which takes one desk 13 s, the slowest takes 24.7 s, where it was 18.4 s. But that wait is about one pass, and the old one grew with the window.
Going back whenever the round would not fit in the snapshot's life was tried: leases swing, so the shadow kept changing its mind, and 4.5 MB took longer than before the fix.
`latecomers_that_cannot_hold_the_end_of_a_shared_snapshot_do_not_wait_long` is expected to fail.

**Attacked by someone else:** real processes on links of 1 to 100 Mbit/s, with states of 2 to 8 MB, and the first desk slow, paused, killed, deaf, lossy or without multicast. Every map that came into step was right, and no latecomer was held up by those faults. Of six desks half a second apart, the first took 2.9 s where it had taken 4.4 s, and the slowest 4.8 s where it had taken 4.5 s.
