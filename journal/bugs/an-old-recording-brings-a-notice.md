# Under a key, an old recording brings a false loss notice

Status: fixed, but for a recording that is played while the desk is paused

**Found by** [a check of changed tests](../changed-tests-clients-and-networks.md).

**How it showed.** A recording of any age brought a new desk one notice for `>`, and two tests had been loosened to allow it.

**Cause.** [The cure for a slow clock](dates-of-lives-that-never-answered.md) gave the notice whatever the date.

**Fix.** An old date cancels the notice again, unless the desk was running at that date or never had the chance to ask. [The decision](../recordings-and-slow-clocks.md) has the reasons.

**Tests.** `a_recording_of_an_unknown_epoch_neither_begins_it_nor_ends_the_living_one` and `under_a_key_no_publisher_vouches_for_a_recording` are as strict as at 6b633558, and fail without the fix.
`under_a_key_a_publisher_behind_a_queue_of_over_a_minute_is_named_when_it_crashes` guards the other side.

**Cost.** Half of the test of slow clocks is an expected failure: `under_a_key_a_deaf_publisher_whose_slow_clock_dates_it_before_a_desks_start_is_named`. That case had no notice at 6b633558 either.
