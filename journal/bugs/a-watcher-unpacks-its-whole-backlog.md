# A watcher unpacks its whole backlog at once

Status: fixed

**Found by:** an outside test of memory limits, on real processes.

**How it showed.** `lineside watch` ran under `ulimit -d` of 256 MiB at 150,000 small changes a second, and its reader paused for 7 s. The backlog fitted in `held_bytes`, and the command aborted.

**Cause.** One poll turned every waiting event into an update, which takes more room, in buffers that double as they grow. The command then copied them all again.

**Fix.** A poll makes updates until they take a sixteenth of `held_bytes` (`next_slice` in `watcher.rs`). That is 128 MiB by default, and 4 MiB under that limit. A small fixed bound was rejected: a screen that polls once a frame would never catch up on large values.

**Test.** `a_watchers_backlog_is_unpacked_a_part_at_a_time_and_all_of_it_comes`, which failed without the fix.

**Cost.** A larger backlog takes several polls.
