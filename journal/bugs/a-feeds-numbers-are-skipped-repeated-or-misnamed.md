# A feed's numbers are skipped, repeated or misnamed

Status: fixed

**Found by:** outside tests of state and of recorded feeds, on real processes.

**How it showed.** After a renewed subscription or a rewind, numbers were skipped with no notice, or a notice named delivered ones. After a close, or a start in a cut, numbers came twice. A feed that began again from 1 was dropped.

**Cause.** A topic's next number did not tell what had been delivered from what had been passed over, and a new numbering was guessed from which members were there.

**Fix.** A `Sequence` records what it skips, and one judge says when a numbering begins anew. [Overlapping faults can still mislead it](members-lives-of-a-name-are-mixed.md).

**Tests.** The named cases in `crates/lineside-state/tests/scenes/members/trains/cases.rs`. They were written after the fix and not run on the old code. The scripts showed the faults, and each passed once on a build from shortly before the last changes, without a key or a second LAN.
