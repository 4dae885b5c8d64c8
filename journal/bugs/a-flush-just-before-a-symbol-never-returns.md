# A flush just before a block's symbol was due never returned

**Status:** fixed. It was in no release.

**Found by:** reading two changes together, each of which had passed its own tests.

**How it showed.** A publisher that flushes, with 45 lossy desks on a slow path, hung on the fake clock.

**Cause.** A flush sends the probes that are due within 0.25 ms, and took every lane's timer for a probe's. A timer for [a block's symbol](../parity-on-thin-lanes.md) stayed due in that sense however many probes were tried.
After a flush the driver could also sleep past that timer.

**Fix.** A lane with an open block counts as one with a draft does, so the lanes keep their own time.

**Test.** `flushes_do_not_disturb_the_parity_for_a_crowd`, which hangs without the fix.

**Cost.** While any lane sends parity ahead, the early probes of other lanes do not leave with the flush.
