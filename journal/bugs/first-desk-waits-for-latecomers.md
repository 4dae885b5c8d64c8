# A desk that fetches a quiet topic's snapshot waits for those that start after it

Status: open

**How it shows.** A state of 2 MB that does not change, and a new desk every half second, each on its own link of 10 Mbit/s. The first is in step after 8.4 s, where 2.5 s would do (fake clock).

**Cause.** For half a window they are all offered one snapshot, and are a crowd. A shadow sends a stream's oldest backlog first, so it starts again for each newcomer. That order saves messages from the window's edge, but a snapshot expires whole.

**Why it is open.** No fix was tried. To send a snapshot's furthest hole first would serve the first desk, but then every hole that loss leaves behind waits for the end, and a desk that waits moves to a later snapshot and drops what it holds.

**Test.** `nor_do_they_keep_the_first_from_a_snapshot_that_they_share`, in `lineside-state`, is expected to fail.
