# A history kept the wrong time that its publisher started with

Status: fixed

**Found by:** a replay of other systems' bug reports.

**How it showed.** A publisher began with a clock that was two hours slow, and was put right. After its restart, a desk that had never read that folder skipped the epoch, with no notice.

**Cause.** The wall clock was read once, at the birth.

**Fix.** A step forward begins a segment that states it, and later starts add the last such figure to that process's times.

**Test.** `a_clock_that_was_put_right_corrects_its_epochs_times_at_the_next_start`.

**Cost.** A clock that is never put right while the publisher runs leaves no trace. One that is wrongly ahead at the end moves the folder's times ahead, as it already did at a start.
