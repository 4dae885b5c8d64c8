# A replay shows changes that were recorded as stale as live

Status: open

**How it showed.** A recording had a topic stale while its changes kept coming, as when the recorder is behind. With `replay --onto`, a desk was told `Stale`, then `Fresh` at the first change,
and `Stale` again only after the last. Of 39 such changes it showed all as live. So a rehearsal shows a sound screen where the recorder's was grey.

**Cause.** From reading: `stage_stall` holds back only the time for which heartbeats vouch. A change is published with the present time, which shows the desk that its stream is current.

**Fix.** None has been tried.

**Test.** `nor_does_it_show_changes_that_were_stale_as_live`, in `lineside-cli`, is expected to fail.
