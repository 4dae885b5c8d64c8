# The lab passed losses and silent gaps at a desk that has a fault

Status: fixed

**How it showed.** Three desks of four got no message and no notice, and `sim` said "PASSED: every promise kept". So it did where a desk lost what it had ample time to fetch.

**Cause.** Without `--stability`, any notice settled a message at an impaired desk. One that was impaired to the end, as by a `gbit` with no end, was let off the last messages that it lacked.

**Fix.** Every run fails if a desk loses what there was [the time and the room](../../docs/lab.md#what-excuses-a-loss) to fetch. A link that is bad to the end no longer excuses silence,
so a simulation goes on until such a desk has had its messages or its notices.

**Tests.** `a_desk_that_loses_what_it_had_time_to_fetch_is_no_pass`, `a_desk_on_a_slow_port_that_is_never_told_what_it_missed_is_no_pass`, `a_desk_that_is_cut_off_for_good_and_gets_no_open_notice_is_no_pass`,
`a_port_that_is_narrow_for_good_excuses_a_loss_only_if_the_load_does_not_fit`.

**Cost.** A simulation with a fault that never ends may run for up to a window more, with the feeds stopped.
