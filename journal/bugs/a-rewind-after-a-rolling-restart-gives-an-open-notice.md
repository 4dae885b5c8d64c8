# A rewind after a rolling restart gives an open notice

Status: open

**Found by:** an outside test of the core (`outside/finds/core/a-rewind-after-a-rolling-restart-ends-a-live-topic`)

**How it shows.** A feed's members are closed and started again in turn. A desk that then subscribes with a rewind gets an open `PublisherGone`, though the feed runs on.

**Cause, by reading.** A member that has had its end names what a rewind reaches, and delivers none of it. No feed number of those messages is known, so `Track::note_loss` makes a doubt that lasts until now.

**Not tried.** The doubt could end at the member's close, and the successors' first number could then bound an exact notice. Dropping it would be a silent loss.

**Test.** `a_rewind_after_a_rolling_restart_brings_no_open_notice`, which is expected to fail.
