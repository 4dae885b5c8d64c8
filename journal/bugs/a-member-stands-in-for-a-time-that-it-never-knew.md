# A member stands in for a time that it never knew

Status: fixed

**Found by:** outside tests of state and of recorded feeds, on real processes.

**How it showed.** A hung or dead member's old value was live. A restarted member removed a running train, or hid a lost tail. A new member made a lagging topic current, and a gap was given up as its member woke, or waited for ever.

**Cause.** Seven functions each guessed whether one member could speak for another, mostly from whether it was live now.

**Fix.** A member's pledge says since when it has been level. One `Cover` joins those spans, and freshness, gaps, retirements and open notices all ask it ([the design](../level-members.md)).

**Tests.** The named cases in `crates/lineside-state/tests/scenes/members/trains/cases.rs`. They were written after the fix and not run on the old code. The scripts showed the faults, and each passed once on a build from shortly before the last changes, without a key or a second LAN.
