# One slow desk keeps state from healthy ones

Status: fixed

**Who found it.** An outside test of the limits, on real processes.

**How it showed.** With a window of 5 minutes and 100 MB of state, a desk on a link of 8 Mbit/s made a healthy host's third `get` fail after 12 s. Alone it took 2.

**Cause.** All snapshots shared one log, which was freed from its oldest end, so the one being fetched kept all later ones. Once they filled `state_bytes`, the next was written only after a rest that grew with the window.

**Fix.** Each snapshot has a log of its own, and idle ones are withdrawn in any order. A withdrawal names a range of messages, so that it spares an earlier snapshot. The rest is never longer than with the default window, which is 2.5 s for a state at its cap.

**Rejected.** The window's usual chunks of 16 KiB, which for 32,000 small topics would take 512 MiB. A snapshot's log grows by half at a time.

**Cost.** A look in a B-tree for each message of a snapshot that is written or sent. It was not measured.

**Left.** Eight slow desks that each fetch a different snapshot of a state at its cap still fill the room for snapshots, and a ninth desk waits for one of them.

**Test.** `a_desk_that_fetches_a_snapshot_slowly_keeps_no_other_waiting`.
