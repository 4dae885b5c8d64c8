# A watcher is told that all is fresh while its news waits

Status: fixed

**Found by:** outside tests of state and of recorded feeds, on real processes.

**How it showed.** A slow watcher showed a retired train as live, and was told `Fresh` before the new value. A busy one never freed retired topics.

**Cause.** A retirement or a restart that waited in the outbox had no age, and retired streams were kept while any update waited.

**Fix.** Those updates are dated too, and a stream is freed once its own updates have been read.

**Tests.** The named cases in `crates/lineside-state/tests/scenes/members/trains/cases.rs`. They were written after the fix and not run on the old code. The scripts showed the faults, and each passed once on a build from shortly before the last changes, without a key or a second LAN.
