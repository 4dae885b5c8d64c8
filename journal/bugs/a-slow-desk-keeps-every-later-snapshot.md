# One slow desk keeps state from healthy ones

Status: open

**Who found it.** An outside test of the limits, on real processes.

**How it showed.** With a window of 5 minutes and 100 MB of state, a desk on a link of 8 Mbit/s made a healthy host's third `get` fail after 12 s. Alone it took 2.

**Cause.** All snapshots share one log, which is freed from its oldest end, so the one being fetched keeps all later ones. Once they fill `state_bytes`, the next is written only after a rest that grows with the window.

**The fix to try.** Give each snapshot storage of its own, so that idle ones can go in any order, and cap the rest. None has been tried.

**Test.** `a_desk_that_fetches_a_snapshot_slowly_keeps_no_other_waiting`, which is expected to fail.
